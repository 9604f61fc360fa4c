# A restart of a waiting moved home overtook its original

**Found by** an independent tester of signing (a model), on real processes. It was a regression of [the wait for peers beyond a quorum](heavy-validator-misses-a-takeover.md).

**Symptom.** With one light validator down, the heavy one is moved, and the waiting copy is restarted. The operator then starts the original.
With weights 7, 1 and 1, both homes finalized different blocks. If the copy was abandoned instead, a later pause of the original stalled the chain, also with weights 2, 1 and 1.

**Cause.** A quorum sufficed to complete the canceled start id, so each restart raised the count at the running peer. That peer then reported a later start to the original, which withheld its units.
A sole quorum finalized alone, its peers saw a stall, and their inventories let the copy sign.

**Fix.** A canceled takeover needs the same peers as any other. The home only signs later, so the safety argument is unaffected.

**Test.** `TestRestartsOfAWaitingHeavyHomeKeepItsStartID`. Both cases then passed on real processes, with both sets of weights.

**Cost.** A restarted home that still waits abstains when it meets its original. If its last registration has just halted that original, [neither signs](restarted-waiting-home-halts-its-original.md).
