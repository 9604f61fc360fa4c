# Connection resets keep a paused validator from signing

**Found by** an independent tester of client records (a model), on real processes, in 2 of 2 runs. It is not fixed.
It is a regression of the fix for a [healed partition](healed-partition-confirmed-a-start.md), and affects only availability.

**Symptom.** Of four equal validators, two run the second version and one is absent. The upgraded one is paused once for 4 s, and its connection to an old peer is then reset every 2 s.
No block is final during the 32 s of resets, and nine are 4 s after they end. One run without the pause finalized 82 blocks, and one with f49b33a finalized 61.

**Cause.** Old peers cannot confirm a start, so a 3 s timeout replaces their confirmations. It runs only while the weight that it needs is connected, and each reset restarts it.

**Why the fix stays.** To the validator, a reset looks like the end of a partition in which its copy took over. The peer that knows the later start needs that time to reconnect.
Without the restart, `TestConfirmationTimeoutBeginsAtTheEndOfAPartition` fails: a temporary stall would be traded for a permanent ban.

**Test.** `TestKnownIssueConnectionResetsDelayAPausedValidator`.
