# `export` refused an intact log

**Found by** independent testers of upgrades and migrations (models): `export` called the log of a 2a448cc validator damaged after a snapshot restore.

**Cause.** A batch file with neither a current batch nor a sync marker at offset 0 counted as zeroed. 2a448cc never wrote that marker, and a rotation invalidates all batches.

**Fix.** `export` accepts the log if an intact batch of any salt remains in the bytes that the next sync would have replaced (`HasProofOfNoSync`). Signing is unchanged.
Of 53 stops of 2a448cc validators, 8 were refused before and none after. All 53 were refused with a zeroed batch file.

**Test.** `TestExportAcceptsARotatedLogOfAnEarlierRelease`. **Cost.** One more read of the batch file.

**Second fix.** A log that was never appended to had a batch file of zeros, like a zeroed one. Each creation and rotation now stamps its salt into the batch file
(`TestExportAcceptsAnIntactLogWithoutABatch`). The stamps are separate from the sync marker, so signing is unchanged. They cost one `fdatasync` per rotation.
A first version with one checksum for both salts failed `TestCheckBatchFileAcceptsEveryCrashDuringARotation`, because a torn write destroyed both.

**Limit.** An earlier release's log without a batch, and without an old one at its end offset, is still refused: its files equal those of a zeroed log.
