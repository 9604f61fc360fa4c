# A read by a recent time needed the block at the trusted height

**Found by** an independent test of [the previous fix](retired-keys-chose-their-check.md), which introduced it.

**Symptom.** After a key retirement, `history --since`, `account --at` and `statement --since` failed with `pruned` at an archive whose range starts after the trusted height, even for a time of seconds ago.

**Cause.** `FindLastHeight` proved the commit at the trusted height before every bisection. The TypeScript client has no search by time.

**Fix.** The search proves the trusted height, and then the link boundary, only when the next midpoint is below it. Commits from those heights on cannot be forged, so the caller's time still decides whether any commit is only compared.

**Cost.** A search for a time before the trusted height first bisects down to that height: one commit for each halving of the latest height. As before the previous fix, every search reads the commit at half of the latest height, unless the trusted height is above that.

**Test.** `TestSearchForARecentTimeNeedsNoBlockAtTheTrustedHeight` in `client/forged_results_test.go`.
