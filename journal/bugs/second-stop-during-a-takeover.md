# A second stop during a takeover leaves the key without a signer

**Found by** a developer (a model), by reading the fix for a [second move](second-move-during-a-takeover.md). It is not fixed, and was not reproduced on real processes.

**Symptom.** A moved home stops cleanly during a takeover in which its original ran. It restarts, completes the canceled registration, and ends before any peer has registered the next count.
After the next start it abstains, although the original has halted. A chain that needs it stalls until `rebuild-signing-state`. Nothing is signed twice.

**Cause.** A takeover resumes only if a peer reports the last start id of the log. The peers report the canceled one, which the log has replaced.

**Untried design.** The log could keep the canceled id, and resume on a report of either. That changes the log format and the conditions for signing, for a window of one round trip.
The position alone is not enough, because another copy may have registered it.

**Test.** `TestKnownIssueResumedTakeoverThatStopsAgainAbstains`.
