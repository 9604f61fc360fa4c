# A sole validator with slow syncs closed every round without a block

**Found by** a developer (a model), as second reader of a [changed test](../decisions/replaced-tests.md), on real processes.

**Symptom.** With 1 s per sync, the only validator of an idle network went through 40 rounds without a final block, and refused transfers with `no_quorum`. With 0.5 s it finalized every round.

**Cause.** One sync outlasted the timeout and all turns, so closing the round took priority over proposing. The [timeout floor](../decisions/timeout-floor.md) did not rise:
the idle round hid 250 ms of the lag. By calculation, syncs of 0.4 to 0.5 s do the same at the minimum timeout.

**Fix.** The turns of a round's only leader begin when it has handled its first timeout. Rounds with several leaders need two timeouts to close, and are unchanged.

**Test.** The pacemaker's transcript `sole-leader`. On real processes the same case now finalizes a block in every round.

**Cost.** An only leader that cannot propose closes its round one timeout later.
