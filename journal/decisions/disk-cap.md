# Disk use passed the cap

**Found by** an independent tester of storage (a model).

| symptom | cause | fix | test |
| --- | --- | --- | --- |
| A node that stayed an era behind never pruned. | Pruning waited for a checkpoint, which such a node never saves. | The limit also follows the executed height, two eras and two snapshot intervals below it. | `TestNodeThatSavesNoCheckpointPrunes` |
| After a copy of an archive's files, the node's own segments stayed. | A covered segment left the list, but not the disk. | It is counted and pruned, and is read again if its cover is lost. | `TestSegmentsThatACopiedFileCoversArePruned` |
| A former archive kept its account index. | Nothing opened that directory. | A node that is no archive deletes it. | `TestFormerArchiveDeletesItsAccountIndex` |
| A restore of a much larger ledger filled the disk. | Only an append pruned. | Each manifest prunes for the space that the restore reserves. | `TestRestorePrunesBeforeItsFirstChunk` |
| Mass pruning could use up the descriptors (from the code only). | Each file was closed in its own goroutine. | At most four per call are; the caller waits for the others. | `TestPruningManySegmentsLeavesFewDescriptorsOpen` |
| A restore pruned too much (a tester's lead). | The space for a rebuilt ledger included the restore's reservation. | It covers only the stored state. | `TestRestoreReservationIsNotPartOfTheState` |

**Cost.** A node that becomes an archive again rebuilds that index.
The caller's wait is 3.3 ms per segment of 32 MiB on ext4, or about 2 s for the default cap. Only a start or a restore prunes that many at once, so it was left as it is.

## What no cap can cover

The ledger grows with the accounts, and a block above its stored state is the only record of final transfers. A cap below their sum can be kept only by losing final data or by stopping, and validators
with equal caps would stop together. The blocks between the oldest served snapshot and that state could go, as they do on a full disk. But a returning validator needs a snapshot and all later blocks,
so with a low cap on every node it would never catch up. The node exceeds the cap instead (`TestKnownIssueRetainedDataExceedsTheDiskCap`).
