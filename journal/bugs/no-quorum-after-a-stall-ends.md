# A validator returned to `no_quorum` just after a stall ended

**Found by** `TestRebuiltSigningStateResumesTheSameChain`, which failed in about 1 of 40 runs.

**Symptom.** The state was `voting` for 18 ms, and then `no_quorum` again, so a client's transfer was refused.

**Cause.** The first new round ended `no_quorum`, but the finality timeout still counted from before the stall, and could expire before the first new final block.

**Fix.** After a stall, only a final block ends the state. **Cost:** the node accepts transfers two or three rounds later.

**Test.** `TestStateChangesOnceWhenAStallEnds`.
