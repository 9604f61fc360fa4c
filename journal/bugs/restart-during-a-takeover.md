# A copy that restarted during its takeover stalled the chain

**Found by** a developer (a model), in the simulator, while attacking the fix of the [interrupted takeover](interrupted-takeover.md).

**Symptom.** The copy's registration halts an original that has just signed more. The copy restarts before it has fetched those units, and abstains.

**Cause.** Only its memory told that case from a rollback.

**Fix.** A moved home logs its new start id with the identity of its files. After a restart with those files it asks its peers which id they have registered, and resumes the takeover if one reports its own.
Otherwise it behaves as before, so it halts no original that still votes. It signs under the same conditions as a process that never restarted, but forgets headers that no peer holds any more.

**Tests.** `TestCopyVotesAfterARestartBeforeItHasFetchedTheUnitsOfItsOriginal` and `internal/replica/resumed_takeover_test.go`. On real processes, 3 of 4 runs stalled before, and 0 of 4 after.
The earlier remedy, `rebuild-signing-state`, ended all three stalls, but in two only after the halted original was stopped.

**Cost.** One more kind of log record. A restart whose registration reached no peer takes 3 s longer.
