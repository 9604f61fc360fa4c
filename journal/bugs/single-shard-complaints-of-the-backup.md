# One shard of a silent leader causes complaints of its honest backup

**Found by** an independent test of the rounds, in the simulator only. Under load, a silent first leader sends one shard of a 513 KiB proposal to 5 of 20 validators before their hedge.
Then 12 of the next 13 blocks complain of the honest backup, which can earn it a [strike](../decisions/leader-scoring.md). Without the shard, or with it after the hedge, none does. The hostile leader gets the same complaints.

**Likely cause, not confirmed.** The shard [restarts the hedge](../decisions/saturated-rounds.md#changes) of its receivers. The backup then proposes without their units, so `omitsUnits` holds for its bundle.
Whether a leader that splits its proposal could cause the same complaints before that change was not checked.

**Open.** No fix was tried. `TestKnownIssueSingleShardCausesComplaintsOfAnHonestBackup` (long) reproduces it.
