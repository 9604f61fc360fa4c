# The simulator panicked on a proof whose DAG was discarded

**Found by** a sweep of the suite `standbys`, with seed 6040436.

**Cause.** The fault was the simulator's. A standby created a summit proof, discarded its DAG, and then released the proof, as it may. The reference for thresholds dereferenced the missing proposal.

**Fix.** That comparison runs at the next node that releases the proof and has its proposal. The signatures and the commit are still checked at every node.

**Test.** `TestProofReleasedAfterADiscardOfTheDAGPassesTheChecks`.
