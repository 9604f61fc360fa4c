# A pause stalled a line of validators

**Found by** an independent tester of the core (a model), on real processes, in 2 of 2 runs.

**Symptom.** Ten validators that reach only their neighbors finalize blocks. After all are paused for 4 s, they stay in `no_quorum` until more links open.

**Cause.** After a pause, a third of the weight must confirm the start, and a confirmation took at most [one relay](relayed-start-up.md). The four outer validators reach less than that.

**Fix.** A validator that lacks both confirmations and links to a quorum sends probes along random paths of up to eight relays. Both ends sign, and the response repeats the nonce and the time.
The same third must confirm, and no peer records a probe, so the safety argument is unaffected.

**Tests.** `TestChainResumesAfterAllValidatorsOfALinePause` and `internal/replica/routed_probes_test.go`. On real processes, the line finalized again within 10 s in 2 of 2 runs.

**Cost.** A new optional message kind, which earlier builds ignore, so every validator on the path must be upgraded.
It has its own budget of `max(8, 2400 / n)` messages a second per peer and direction. On sparse links, a hostile validator's message is forwarded up to eight times.

**What remains.** A third must be within nine hops (`TestKnownIssueConfirmationTakesAtMostEightRelays`), and paths with many branches take more attempts. A restart still needs a quorum within two hops.
