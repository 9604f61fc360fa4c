# A home of the previous release did not start on a full disk

**Found by** an independent tester of disk faults (a model).

**Symptom.** Each start failed with `no space left on device`, also with a lower cap.

**Cause.** The ledger created [its guard directory](rollback-deletes-blocks.md) before the store could prune.

**Fix.** On a full disk, and with no state to migrate, the guard waits for the next start. Segments of version 1 are still pruned only whole, so a disk with a single one needs other free space.

**Test.** `TestLedgerWithoutTheGuardOpensOnAFullDisk`.

## A home of the first version

An independent tester of storage (a model) saw the same symptom there, on real processes. The conversion of the ledger preceded the pruning, and the probe for a full disk ignored the conversion of the log.
A start whose conversion finds the disk full now prunes down to the cap, at most to the height in the name of the newest state file, and tries again. The probe adds twice the size of an unconverted log.

**Tests.** `TestPruneWithoutStateKeepsTheBlocksAboveTheStoredHeight`, `TestOpenFreesTheSpaceForAMigration`. The retry itself was checked only on real processes with a small tmpfs, which needs privileges.

**Cost.** Those blocks are pruned before the state file is verified. If it is damaged, the node needs a peer.
