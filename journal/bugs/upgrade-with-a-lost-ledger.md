# An upgrade with a lost ledger hid intact blocks

**Found by** an independent tester of migrations (a model). An observer of 2a448cc with two gaps had a damaged or removed ledger at its first start.
It then served 0 of 58 uncertified blocks, and reported a final payment as `not_found`.

**Cause.** The replay cannot cross a gap, so the upgrade moved those blocks to unproven files unchecked. A merge required a hash chain to a certificate, which they lack.

**Fix.** The upgrade first lists them in `version1-deferred`. A merge admits a listed block below the ledger if its signatures and outcomes are right and no proven commit contradicts it.
Blocks that the replay refused, and their descendants, are not listed. Leaving the blocks in their segments was rejected, because the node would serve forged ones until the check.

**Test.** `TestUpgradeWithAnEmptyLedgerDefersBlocksAfterAGap`, with a crash at each operation of the first start.

**Cost.** 32 bytes per listed block, never deleted.

Only [anchored](adopted-block-before-a-gap.md) blocks are listed now.
