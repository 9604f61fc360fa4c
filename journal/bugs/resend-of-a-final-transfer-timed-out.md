# A resend of a final transfer ended as `unknown`

**Found by** `historycheck`, as `resend-not-final:timeout`: three times at a node that had just started, and at ready nodes when four checks shared four cores. The resends had timeouts from 0.3 s.

**Cause.** Every resend first waited, under the client's timeout, until the index had reached the last executed block, even if the transfer's block was indexed long ago. The index is late in two cases:

1. After a start it reads up to 4,096 blocks again, because its table is only in memory.
2. Its goroutine writes and syncs each full table, and indexes nothing meanwhile.

Both give the same result in virtual time on the earlier code. The failed runs were not traced, so it is not established which of them applied there.

**Fix.** A search uses the index as it is, and the block cache for the blocks above it. It waits only if the transfer is in neither. A start waits up to 2 s for the index.
The timeout ends a wait for a threshold, a rebuild or the index. A search that waits only for this node's processor or disk may take 3 s longer, as it could when it ran inside `Submit`.

**Cost.** A start takes longer by the reading of those blocks, which used to compete with the first rounds.

**Tests.** `TestResendIsFinalDirectlyAfterAStart`, `TestResendIsFinalWhileTheIndexSyncsAFile`, `TestSlowSearchMayExceedTheTimeoutOfAResendBriefly`.

**Rerun.** `random` and `validator-changes` ran with seed 846387244 for both builds at once, on four cores. The earlier build had one violation in each, at a restarted node, and 99 and 89 further timeouts that the checker only notes. This one had neither.
