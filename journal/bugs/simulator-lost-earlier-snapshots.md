# The simulator's application lost its earlier snapshots at a restart

**Found by** `bulrush-sim trace --suite faults --seed 3010095`.

**Symptom.** After a power loss of all nodes, a validator that the quorum needed found neither its next block nor the snapshot that the last checkpoint names.

**Cause.** The test application stored only its newest state. The ledger keeps the earlier ones too, so no real node had this bug.

**Fix.** Its state file also names the earlier snapshots.

**Test.** `TestRestartedApplicationServesItsEarlierSnapshot`. The seed passes.
