# A rebuild of past states repeated a damaged start, and kept a full disk

**Found by** a review of the [rebuild](../decisions/state-samples.md#the-rebuild).

**Cause.** After damage, the only other start was the genesis, whose blocks an archive of a range lacks. A truncated file did not count as damage, on any archive. So the rebuild failed forever, and the archive was never ready.
After a full disk, the second ledger kept the space that new blocks need.

**Fix.** After two failures from one stored state, the process plans without it: from an earlier state if it has the blocks, and otherwise from a later one. The first failure can be damage to the second ledger alone.
A full disk deletes the second ledger.

**Tests.** `TestRebuildSkipsADamagedStartState` and `TestRebuildReleasesAFullDiskAndFinishesLater`.
Two other leads showed no bug: `TestFullArchiveRebuildsTheSamplesAboveMissingBlocks` and `TestSamplesReplaceALostDailySnapshot`.

**Cost.** A range archive logs a warning, and is ready without the samples that only the damaged state could give. After a full disk, the rebuild executes its blocks again from a stored state.
