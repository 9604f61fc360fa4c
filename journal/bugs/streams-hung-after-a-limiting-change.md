# After a change with a low threshold, streams hung and TypeScript paid without a possible proof

**Found by** an independent test of the clients, which removed one of four validators while it was down. The transition then has 41% for good.

**Symptom.** `StreamBlocks` at 50% stopped without an error, as `StreamDeposits` would. The TypeScript `sendPayment` at 50% moved the funds, and returned `unknown` on every repetition.

**Cause.** A stream retries every error but pruning. The TypeScript client did not compare its threshold with the limit before it signed.

**Fix.** A Go stream above 33% that has no page for 2 s takes the latest certificate and the weak transitions from three nodes. It ends with `ErrThresholdUnreachable` if that certificate is from after the first era of such a transition, and its next block has a proof at 33%, but [no certificate](stream-limit-check-took-weak-evidence.md) at its threshold within 4 s.
The error of the page's own query would not do: nodes raise a transition during that era, one node can withhold the better one, and a node may have no block to report at all. TypeScript asks its nodes for a better transition, and otherwise fails before it signs. Its streams already report each failure to `onRetry`.

**Cost.** Three calls every 2 s while such a stream waits.

**Tests.** `TestStreamEndsOnceAChangeLimitsItsThresholdForGood`, `TestSlowStreamBeforeALimitingChangeContinues`, and "a payment is not signed at a threshold above that of a change".
