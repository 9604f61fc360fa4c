# `export` accepted an older batch file of the same era

**Found by** independent testers (models), as a lead against [an earlier fix](export-with-a-missing-log.md).

**Symptom.** With an older `log.batches` and without the later blocks, `export` wrote old balances and exited with 0.

**Cause.** The sync marker is in `log.batches`, so an older copy is a valid, shorter log.

**Fix.** Each sync copies the marker to the file `end-offset`. A log that ends below that copy is damaged, for a start too. The copy is written after the `fdatasync`, so no crash puts it ahead.
The rule only makes a validator abstain in more cases, so the safety argument is unchanged. The inode of `log.batches` was no alternative: a copy in place keeps it, and every moved home changes it.

**Tests.** `TestExportRefusesAnOlderBatchFileOfTheSameEra`, `TestOlderBatchFileOfTheSameSaltIsDamage`. The additional write changed the random crashes of
`TestBatchFileIsReusedAndShrinksAfterABurst`, which then showed that a power loss can undo the truncation of `log.batches`. A start now repeats it.

**Cost.** One more write of 16 bytes per sync, without a sync of its own. A copy of a running node that reads `log.batches` before `end-offset` can count as a lost signing state.

**Limit.** A power loss can take the copy's last writes. An older copy of the whole directory shows nothing either, like [a disk image](final-height-of-an-old-disk.md#what-no-node-can-do).

## A validator's start after a crash

A lead of an independent tester of signing (a model): only a start after a clean stop checked that `log.batches` belongs to `log`. After a crash, a validator with one from an earlier era relied on the start-up query alone.
It now treats that log as a copy, and abstains. It only signs in fewer cases, so the safety argument is unchanged. Test: `TestBatchFileFromBeforeTheLastRotationIsNotTrusted`.
