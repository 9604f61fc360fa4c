# Each payment downloaded its block

**Found by** an independent tester (a model), in the fix of [payment-attribution.md](../decisions/payment-attribution.md), whose cost had not been measured.

| How it showed | Cause | Fix |
| --- | --- | --- |
| Of 30,000 payments of 200 clients, 1,144 were final. A wallet on 1 Mbit/s took 3 s instead of 0.1 s. | Each client read the payload of each block with one of its payments. | Above 8 transfers, a matching signature prefix suffices after a wallet's own payment, or if two other random nodes confirm it. |
| Block readers at the wallet's address made payments time out. | `ReadBlocks` has the class `bulk`. | The method `GetSignatures`, of the class `query`, replaces `with_payload`. |
| 3,000 payments with one amount and nonce took 25 CPU seconds. | Each verified every earlier entry with those fields. | Only entries from the proved index to that index plus the number of dropped entries are candidates. The loop ends with the context. |

Two different signatures of one id with another entry between them now give `unknown`: the later one may have been executed, so the earlier rule could contradict an honest prefix.
No rule of validity, finality or signing changed.

**Tests.** `TestPaymentsReadNoLargePayload`, `TestPaymentMakesNoBulkCall`, `TestOutcomeIndexSelectsThePayloadEntries`.
`TestEchoedPrefixDecidesNoFirstPaymentOrRetry` and `TestHonestNodeRevealsASecondWalletInALargeBlock` guard the limits of the shortcut.

**Cost.** In a large block, `final` no longer always has a proof of its signature. Both cases need an equal payment with the same key and nonce:
`TestKnownIssueLyingNodeHidesASecondWalletInALargeBlock`, `TestKnownIssueColludingNodesConfirmAFalsePrefix`.
With one listed node, a `transfer` command and a wallet's first payments still read a payload.

**Rejected.** Comparing the result's height with that of the nonce query: a lying node reports an old height too.
A proof of constant size needs the signature in the outcome leaf, which changes every commit and proof file.

**Later.** A wallet's later payments now compare the prefix with one other node (`TestAnotherNodeRevealsASecondWalletInALargeBlock`), at one call per payment.
A node that fails suspends that for 10 s. If all responding nodes lie, only the payload can expose them, and reading it for each payment is the attempt that failed above.

The shortcut was later removed: see [equal-payments-without-a-proof.md](equal-payments-without-a-proof.md).
