# A second move during a takeover counted as a crash

**Found by** a developer (a model), in the fix for a [clean stop during a registration](clean-stop-during-a-registration.md).

**Symptom.** A moved home gets SIGTERM before a quorum has registered its start, and is moved again. With another validator absent, the chain stalls.

**Cause.** A [resumed takeover](restart-during-a-takeover.md) signed under the same start id, so a clean stop could not cancel that id.

**Fix.** The stop cancels it. A restart with the same files probes its peers as before. If one reports the id, the process completes that registration, and resumes the takeover with the next count and its own token.
Until then it postpones its reaction to the original's units. So the first and the second copy compete for one position, and only one signs. No rule of validity or finality has changed.

**Tests.** `TestSecondMoveDuringATakeoverSignsWithAQuorum` and the three tests after it in `internal/replica/canceled_registration_test.go`. On real processes, the second copy abstained before the fix and voted after it.

**Cost.** One more round trip. If the original ran during the takeover, and the resumed process ends again before any peer has registered the next count, the home abstains although the original has halted.
A chain that needs the validator then [stalls](second-stop-during-a-takeover.md).
