# One shard of a silent leader caused complaints of its honest backup

**Found by** an independent test of the rounds, in the simulator only. Under load, a silent first leader sends one shard of a 513 KiB proposal to 5 of 20 validators before their hedge.
Then 12 of the next 13 blocks complain of the honest backup, which can earn it a [strike](../decisions/leader-scoring.md). Without the shard, or with it after the hedge, none does. The hostile leader gets the same complaints.

**Cause.** The shard [restarts the hedge](../decisions/saturated-rounds.md#changes) of its receivers, so they send the backup neither their units nor their entries.
Its block was then judged as underfilled. Our first guess, the missing units, was not the cause in that run: excusing only those left all 12 complaints.

**Fix.** A backup's block is no longer judged by its units or its size, as it already was not by its time. The leaders before it decide when each validator turns to it,
also by sending a whole proposal to only some.

**Test.** `TestSingleShardCausesNoComplaintsOfAnHonestBackup` (long).

**Cost.** A hostile validator's poor block goes unpunished if it is a backup's. It gets such a turn only after a leader has failed, and its own turns are judged as before.
