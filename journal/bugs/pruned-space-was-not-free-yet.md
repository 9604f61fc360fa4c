# A start failed on space that it had just pruned

**Found by** an independent tester of storage (a model), on real processes.

**Symptom.** A home of the second version on a full disk, with a lowered `disk_cap`, failed its first start with `no space left on device` in 30 of 30 runs. The second start worked.

**Cause.** Pruning closes the first four removed files in the background, and a file keeps its space until then. The upgrade wrote before that.

**Fix.** Until its recovery ends, the store removes files synchronously.

**Tests.** `TestOpenFreesPrunedSpaceSynchronously`. `TestPruningManySegmentsLeavesFewDescriptorsOpen` now prunes a running store, where its limit still applies.

**Cost.** A start waits for the removal of those files.
