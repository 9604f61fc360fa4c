# An anchored balance file gave a wrong spendable balance

**Found by** a review of the anchored files.

**Symptom.** A file starts at an anchor, and a later commit proves a snapshot from before that epoch. After `minimum_balance` had fallen from 1,000 to 100, the spendable part of 5,000 was given as 4,000.

**Cause.** Writers and verifiers compared only the commits with the anchor. The epoch of an earlier state then resolved to the genesis.

**Fix.** Such a file now has every transition, and the Go and TypeScript verifiers refuse one that does not. The Go client fetches the earlier epochs for such a state.

**Tests.** `TestSnapshotBeforeTheAnchorHasTheSpendableBalanceOfItsEpoch`, and three shared vectors in `anchors.json`.

**Cost.** Those files are as large as without an anchor.
