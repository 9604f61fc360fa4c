# The index of adopted blocks outlived them

**Found by** an independent tester of storage (a model), on real processes.

**Symptom.** An import at the first start replaced adopted blocks. Look-ups of the real transfers then gave `not_found`, and the history omitted them.

**Cause.** Only the unproven file told the indexes what to drop, and the merge had removed it before they were opened.

**Fix.** The store adds the heights to `replaced-heights` before it withholds them, and removes that file once the indexes have durably dropped their files. No rule of validity, finality or signing changed.

**Test.** `TestImportReplacesAdoptedBlocksAndInvalidatesTheirIndex`.

**Cost.** One synced file per event. Those index files are rebuilt even if the blocks prove real. Blocks that the third version itself replaced needed [another fix](stale-index-of-the-third-version.md).
