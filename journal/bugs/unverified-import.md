# An imported block file was checked only by its checksums

**Found by** an independent tester of the block store (a model), on real processes.

**Symptom.** After an import from a dishonest archive, a validator served a changed amount or outcome instead of its own intact block.

**Cause.** The file became a segment, and the longer of two segments is read. The replay compared commits but not outcomes.

**Fix.** An imported file is an unproven file. Only its proven blocks are copied or executed, and only at heights that the store lacks. The replay replaces wrong outcomes,
also in covered segments.

**Tests.** `TestReplayReplacesWrongOutcomes`, `TestRandomDamageNeverServesAForgedFrameOrDestroysAnIntactOne` (472 of 1,000 seeds fail without the fixes).

**Cost.** An import needs space for a copy of the missing blocks. The blocks after its last certificate wait for a proof.
