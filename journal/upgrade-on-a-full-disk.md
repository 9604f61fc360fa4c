# A home of the previous release did not start on a full disk

**Found by** an independent tester of disk faults (a model).

**Symptom.** Each start failed with `no space left on device`, also with a lower cap.

**Cause.** The ledger created [its guard directory](rollback-deletes-blocks.md) before the store could prune.

**Fix.** On a full disk, and with no state to migrate, the guard waits for the next start. Segments of version 1 are still pruned only whole, so a disk with a single one needs other free space.

**Test.** `TestLedgerWithoutTheGuardOpensOnAFullDisk`.
