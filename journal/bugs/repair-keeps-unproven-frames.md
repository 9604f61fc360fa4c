# A repair deleted intact blocks that it could not verify yet

**Found by** an independent tester of the block store (a model), on real processes.

**Symptom.** One changed bit in an archive's segment of version 1 deleted 20 later blocks.

**Cause.** The repair removed the damaged file with all frames whose commits or outcomes it could not check at that time.

**Fix.** `replaceFile` keeps the file if any intact frame is left out. Each start and each restore merges what has become provable. The hash chain continues through a damaged block whose commit is intact.
The new property test then showed that a damaged marker deleted the intact frame after it, which is kept too now.

**Tests.** `TestUnprovenBlocksReturnOnceTheGapIsFilled`, `TestRandomDamageNeverServesAForgedFrameOrDestroysAnIntactOne`.

**Cost.** Up to one segment of space per damaged file, which an archive may keep for ever.
