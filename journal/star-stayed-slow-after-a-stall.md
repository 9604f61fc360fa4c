# A star stayed slow after a stalled connection

**Found by** an independent tester of consensus (a model).

**Symptom.** Five idle validators in a star went through flapping links, pauses and rate limits. Afterwards blocks took up to 20 times as long, for minutes, and validators were unready. The simulator did not show it.

**Cause.** A validator stated its [shortage of links](closed-inbound-ports.md) once per connection, and its peer discarded the statement with each new connection.
The mesh also reports the end of a stall as a new connection, but only at the end whose path was stalled. The center so discarded statements that nobody repeated, and stopped passing units on.
Each round of a leaf then needed timeouts, which raised the delay estimate. Simulated connections open at both ends.

**Reverted fix.** Commit 08de0bd stated a shortage again every 2 s, and its end to a peer that had been stalled. Real stars then recovered: 72 to 76 blocks in 20 s, against 11 to 20.
With it, seed 7 at 1.65 Mbit/s of `TestValidatorOnANarrowLinkServesWithoutInterruptionAndHoldsAllEvidence` failed. After a 2 s pause of three validators, the follower reported `catching_up`, because "the validators that this node follows are themselves behind".
The commit may only have changed the timing of an older defect in that check. That was not established, and the check was not repaired, so the commit is reverted and the bug is open.

**Test.** `TestKnownIssueStarStaysSlowAfterStallsAtItsCenter` has 28 blocks in 20 s, and had 74 with the fix.

**Wrong guess.** Idle rounds give the estimator no sample, so we suspected that the timeout fed itself. Traces of real processes showed the center's mode instead.
