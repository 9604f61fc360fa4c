# Connection resets kept a moved home from starting

**Found by** an independent tester of the core (a model), on real processes, in 2 of 2 runs. It is not fixed.

**Symptom.** One of four validators is absent, and another is moved. Its connection to a third is reset every 2 s. The chain stalls until about 5 s after the last reset. The third version went on.

**Cause.** Since the [fix of interrupted takeovers](interrupted-takeover.md), a moved home that loses a connection of its quorum begins its 3 s wait for the absent peer again.

**Rejected design,** by reasoning only: a limit on those repeats. To the copy, a reset looks the same as an original that has resumed and replaced the connection.
That original can have sent a unit only to the absent peer. Without the wait, in which it would reconnect, the copy signs the same sequence. That trades a temporary stall for a permanent ban.

**Test.** `TestKnownIssueConnectionResetsDelayAMovedHome`.
