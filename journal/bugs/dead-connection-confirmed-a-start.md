# A dead connection to a peer of the second version confirmed a start

**Found by** an independent tester of the core (a model), on real processes, in 7 of 7 runs.

**Symptom.** One of four validators runs the second version. Two others are paused, and a copy of one takes over. Both resume behind a partition. The original signs, and its key is banned.

**Cause.** An old peer cannot confirm a start, so its connection counts instead. Directly after the pause, the transport had not yet noticed that this connection was dead.

**Fix.** Such a connection from before the pause counts only if it outlasts the 3 s timeout.

**Test.** `TestOldPeerConnectionFromBeforeAPauseCountsOnlyAfterTheTimeout`. On real processes, 0 of 4 runs gave evidence afterwards, but that was chance:
the case had only become a [race at the end of the partition](healed-partition-confirmed-a-start.md), with evidence in 2 of 5 later runs.

**Cost.** Without an upgraded third, a validator waits 3 s after a pause or a slow registration.

**What remains.** An old peer to which the original reconnects still counts, as a hostile one does (`TestKnownIssueHostileValidatorConfirmsASupersededProcess`).
