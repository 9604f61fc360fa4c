# The third version left an index of blocks that it had replaced

**Found by** a developer of storage (a model), by reading, and then shown on real processes.

**Symptom.** An archive lost a segment with adopted blocks, and the third version fetched the real ones. After the upgrade, their transfers were `not_found` and missing from the history, on 3 of 3 networks.

**Cause.** That version kept the index files, and no record of the replaced heights.

**Fix.** The upgrade of version 1 segments puts all heights into `replaced-heights`, unless only the first version has run on them. The second version showed the same fault. A damaged `replaced-heights` counts as all heights too. No rule of validity, finality or signing changed.

**Tests.** `TestUpgradeInvalidatesTheIndexOfAnEarlierReleaseOnce`, `TestImportAfterTheUpgradeInvalidatesTheIndexDespiteADamagedReplacedFile`. The same three homes now give every transfer.

**Cost.** Such a home indexes all its blocks once more, in the background; the time was not measured. Meanwhile a look-up that finds nothing gets `unavailable`.

## A loss after the upgrade

The same symptom showed on real processes if the segment was lost under this version. A start now drops the index files that cover a missing block of `version1-reported`.
A node that loses and fetches such a block while it runs records the heights and stops once, even if the lost block was real. Test: `TestLostAdoptedBlockInvalidatesItsIndex`. Both cases pass on real processes.
