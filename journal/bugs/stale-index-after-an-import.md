# The index of a lost adopted block outlived an import

**Found by** an independent tester of storage (a model), on real processes.

**Symptom.** The second version had adopted forged blocks before a gap. Look-ups of the real transfers at those heights gave `not_found`, and an archive's history omitted them, after any of these:

- A loss of `data/blocks`, and an import.
- A loss of the segment, an import, and `export` before the next start.
- A loss of the segment and of `version1-reported`.

**Cause.** [The earlier fix](stale-index-of-the-third-version.md) needed both the record of those heights and their gap at a start. The loss removed the record, or `export` filled the gap.

**Fix.** All heights go into `replaced-heights` before a start or `export` stores its first imported block, and before `version1-reported` is rebuilt. The imported heights alone might not include the adopted ones. No rule of validity, finality or signing changed.

**Tests.** `TestImportAfterALossOfAllBlocksInvalidatesTheIndexOnce`, `TestLossOfTheReportedFileAndItsBlocksInvalidatesTheIndexOnce`. All three cases fail on real processes without the fix, and pass with it.

**Cost.** Any home that imports a block at a start indexes all its blocks again, in the background; the time was not measured. Meanwhile a look-up that finds nothing gets `unavailable`.
