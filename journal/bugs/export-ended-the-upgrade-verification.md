# `export` disabled the verification of a later upgrade

- **Found by** an independent tester of the operator's tools (a model), on real processes.
- **Symptom.** After the new `export`, the second version ran on the home again and adopted forged blocks. The upgraded node served them, and `export` wrote their balances, in 3 of 3 runs.
- **Cause.** `export` recorded the verification as complete, but wrote nothing that the second version refuses.
- **Fix.** `export` leaves `version1-verifying` in place until it appends a block, as an upgrade at an unanchored block does. No rule of validity, finality or signing changed.
- **Second fix.** A follow-up tester of storage (a model) showed that the next start withheld intact blocks before a damaged one, because the repair or import of the export had removed their anchor. An export now ends the verification if its recovery leaves a segment of version 2 (`TestVersion2SegmentEndsAPostponedUpgrade`). By reading, an export that is killed just before that, or repairs a segment only afterwards, still has this effect.
- **Rerun.** The tester's case passed once. On 15 homes of the three earlier versions, two exports, a start and another export gave the same results as without the change.
- **Cost.** Each export of such a home, and its first start, read all block files.
- **Remains, by reading.** A process that is killed between that record and its first write in a new format leaves the same state. A rollback is not supported.
- **Test.** `TestExportLeavesTheVerificationOfAnUpgradeOpen`.
- **Still open.** A follow-up tester (a model) confirmed the effect of the killed export on real processes, in 4 of 5 runs (`TestKnownIssueKilledExportWithholdsProvenBlocks`). Ending the verification before the merge would widen the other window, whose files `TestKnownIssueKilledUpgradeEndsTheVerificationOfVersion1Files` shows. The later repair has no test: in the one attempt, the recovery itself repaired the segment, and no block was withheld.
