# A change that was pending at a stall counted validators that had failed

**Found by** an independent test of the [citation rule](../decisions/live-quorum-of-a-change.md), which had caused it. Three of seven validators failed just before the first round in which a pending removal was allowed. One returned 15 s later, and the removal left a set without a quorum, in 6 of 11 trials.

**Cause.** The age of the challenge was measured in rounds. Citations from before the stall were only two rounds old after it.

**Fix.** A long interval between own units, by the monotonic clock, expires all earlier challenges. The decision has the limit and its cost.

**Tests.** `TestChangeThatIsPendingAtAStallCountsNoFailedValidator` fails without the expiry, `TestChangeAppliesAlthoughEachRoundTakesSeconds` with a constant limit, and `TestChangeCountsNoValidatorThatHasFailedAtItsSubmission` without the check of the citation.
