# Disk use passed the cap

**Found by** an independent tester of storage (a model).

| symptom | cause | fix | test |
| --- | --- | --- | --- |
| A node that stayed an era behind never pruned. | Pruning waited for a checkpoint, which such a node never saves. | The limit also follows the executed height, two eras and two snapshot intervals below it. | `TestNodeThatSavesNoCheckpointPrunes` |
| After a copy of an archive's files, the node's own segments stayed. | A covered segment left the list, but not the disk. | It is counted and pruned, and is read again if its cover is lost. | `TestSegmentsThatACopiedFileCoversArePruned` |
| A former archive kept its account index. | Nothing opened that directory. | A node that is no archive deletes it. | `TestFormerArchiveDeletesItsAccountIndex` |
| A restore of a much larger ledger filled the disk. | Only an append pruned. | Each manifest prunes for the space that the restore reserves. | `TestRestorePrunesBeforeItsFirstChunk` |
| Mass pruning could use up the descriptors (from the code only). | Each file was closed in its own goroutine. | At most four per call are; the caller waits for the others. | `TestPruningManySegmentsLeavesFewDescriptorsOpen` |

**Cost.** A node that becomes an archive again rebuilds that index.
