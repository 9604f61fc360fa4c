# A sole validator did not name its missing block

**Found by** an independent tester of storage (a model), on real processes.

**Symptom.** After a loss of `data/blocks`, the only validator of a network reported that it was catching up, without the block or the repair.

**Cause.** That text required refused requests, and there is no peer to refuse one.

**Fix.** A sole validator below its checkpoint names the next block as soon as it lacks it. No rule of validity, finality or signing changed.

**Tests.** `TestObstacleNamesTheMissingBlockOfTheOnlyValidator`. The tester's case now names the block and the import.

**Cost.** None.
