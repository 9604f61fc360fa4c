# Fast clocks of over a third advanced the block time for good

**Found by** a review of the known limits. The manual gave the condition but not the effect, and said that nothing depends on wall clocks.

**Cause.** The votes of over a third of the weight made a validator confirm any time, although only a majority binds it.

**Fix.** A lead above 5 s also needs a majority of the active weight. This is a local rule, so it also protects rules version 2. [Block time](../decisions/block-time.md#fast-clocks) has the cost, and the argument that no rule resists a majority.

**Test.** `TestFastClocksOfUnderHalfTheWeightBarelyAdvanceTheTime`.
