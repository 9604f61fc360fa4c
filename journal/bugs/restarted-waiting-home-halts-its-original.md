# A restarted waiting home halts its original and abstains

**Found by** a developer (a model), as a cost of [the wait under a canceled id](restart-of-a-waiting-moved-home.md). An independent tester of signing (a model) reproduced it on real processes.

**Symptom.** The weights are 2, 1 and 1, and one light validator is down. The heavy one is paused and copied. The confirmed copy waits for that peer, and is restarted with SIGTERM.
The peer starts, and the original resumes 0.05 to 0.5 s later. In 6 of 8 runs the original halted, the copy abstained, and the chain stalled. No fork or evidence appeared.
It stalled in 0 of 5 runs without the restart, in 0 of 5 before that change, and in 0 of 5 with the resumption at least 1 s from the peer's start.

**Cause,** from the logs and reading. The peer confirms the original, accepts its units, and then registers the copy, which halts the original.
The copy learns of those units while its start id is still canceled. `isTakingOver` is false for such an id, so it abstains for two eras instead of continuing as an interrupted takeover. No era ends without it.

**Not fixed.** No fix was attempted. The change that caused it stays, because it prevents a fork.
An untried design keeps `pendingTakeover` for the whole wait, so that the reaction to the original's units follows the next start id.

**Recovery.** `rebuild-signing-state --accept-risk` in the copy resumed the chain in 6 of 6 runs. Restarts of either home and `confirm-moved-home` did not.

**Test.** `TestKnownIssueRestartedWaitingHomeHaltsItsOriginalAndAbstains`, which also requires that the home signs without the restart.
