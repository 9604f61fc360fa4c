# A proof request called a stored block pruned

**Found by** random runs of an independent history checker that a model wrote. `GetProof` and `GetCommitChain` at 66% gave `pruned` for a height that the node stored.

**Cause.** The nearest certificate of that threshold was beyond a gap, and the error of the gap was passed on for the requested height.

**Fix.** That case is `unavailable`, so clients turn to another node, and the message names the gap.

The first version had no `Pruned` detail. A tester of the fix (a model) found that a block stream, which relies on that detail, then withheld the
provable blocks before the gap and never ended. The error now carries it.

**Test.** `TestStoredBlockWhoseProofIsBeyondAGapIsNotCalledPruned`.
