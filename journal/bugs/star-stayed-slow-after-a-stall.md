# A star stayed slow after a stalled connection

**Found by** an independent tester of consensus (a model).

**Symptom.** Five idle validators in a star went through flapping links, pauses and rate limits. Afterwards blocks took up to 20 times as long, for minutes, and validators were unready. The simulator did not show it.

**Cause.** A validator stated its [shortage of links](../decisions/closed-inbound-ports.md) once per connection, and its peer discarded the statement with each new connection.
The mesh also reports the end of a stall as a new connection, but only at the end whose path was stalled. The center so discarded statements that nobody repeated, and stopped passing units on.
Each round of a leaf then needed timeouts, which raised the delay estimate. Simulated connections open at both ends.

**Fix.** A shortage is stated again every 2 s. A peer that was stalled when a shortage ended is now also told, where it could have polled for ever.
The pause of live broadcasts is reset in the same way, but was already renewed.

**Tests.** `TestStarKeepsItsBlockRateAfterStallsAtItsCenter` has 28 blocks in 20 s without the fix and 74 with it. `TestEndOfAShortageIsStatedAfterAStall` also fails without it.

**Cost.** Two bytes to each peer every 2 s during a shortage. After a stall, the center can be slow for those 2 s.

**Revert.** The fix was reverted once, because a fault test failed with it. The cause was [an older defect](lag-counted-twice.md).
On real processes and an overloaded machine, five of six stars then reached 64 to 74 blocks in 20 s. One had 23 and 9, for an unknown reason. A star without faults varied from 28 to 72 there.

**Wrong guess.** Idle rounds give the estimator no sample, so we suspected that the timeout fed itself. Traces of real processes showed the center's mode instead.
