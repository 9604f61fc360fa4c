# A former holder with an intact home assumed a loss of data

**Found by** an independent test of the fixes for standbys. It is a regression of [this fix](recovered-validator-in-standby-mode.md).

**Symptom.** A holder restarted after a failover, while one of the three other validators was down. It served no client for two eras, or indefinitely on a halted chain.

**Cause.** It took its successor's unit of a later era as proof of a rollback, and waited for a quorum of the other keys' holders.

**A fix that was undone.** In a46eeb23, such a unit still ended the home's lease at once, but the process decided about a loss of data only when it knew a later lease. Another home's lease that began by the unit's era explained the unit. Postponing the end of the lease too failed: a restart forgot the unit and resumed.

A restored disk image whose lease had moved could then not be told from an intact home, and used an observer's check. An independent test restored one beside two standbys just after a partition, and got an older balance with `is_current` for 2 s, in 5 of 5 runs. A wrong answer is worse than the wait.

**Fix.** The home still assumes a loss. But its barrier now counts the holder of its own key, which completes the chain's quorum. It relays its start-up query to that process, and the response counts as any holder's does. The image beside two standbys reaches no such process, and still refuses.
On a halted chain, the barrier is the last block, and needs no response.

**Not chosen.** A confirmed read index reaches that holder too, but states only the votes for blocks with transfers. The final height could then fall over empty blocks.

**Test.** `TestFormerHolderServesClientsWhileItsSuccessorCompletesTheQuorum`. On real processes, the former holder serves after 3 s, and after 1.2 s on a halted chain.

**Cost.** A node of 0.5.0 penalizes a relayed message whose source is its target, so the query needs rules version 3. Until that is active, the wait remains.
