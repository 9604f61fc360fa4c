# Retired keys could forge a history, a past balance or a receipt

**Found by** an independent check of the promises. It was a documented limit after [the second attempt](retired-keys-proved-new-results.md).

**Symptom.** With the leaked keys of a retired quorum, a hostile archive changed or omitted entries of a range that started in their epoch, even beside an honest archive. Without an honest archive among the first three, it did so for any range. A balance file could state any balance for yesterday.

**Cause.** A certificate of an old epoch counted like any other, if its height and time were in that epoch. The balance at a cutoff followed from the earlier state alone.

**Fix.** Both clients [link or compare](../decisions/commits-of-retired-keys.md) such commits, and both verifiers check the balance of the later state. That entry has the costs, and the two parts that remain.

In the same code, a statement file without an opening time reported the next block's time as `since`, although it omits an opening block of the same time. `since` is now after that block.

**Tests.** `client/ancestry_test.go`, the last two of `typescript/test/retired-keys.test.ts`, and one file of `rules.json`. In Go, the removal of each check fails its test.
`TestRetiredKeysHideNoLaterDeposit` expected that the forged history succeeds, and now expects `ErrInvalid`.
