# `export` refused an intact log

**Found by** independent testers of upgrades and migrations (models): `export` called the log of a 2a448cc validator damaged after a snapshot restore.

**Cause.** A batch file with neither a current batch nor a sync marker at offset 0 counted as zeroed. 2a448cc never wrote that marker, and a rotation invalidates all batches.

**Fix.** `export` accepts the log if an intact batch of any salt remains in the bytes that the next sync would have replaced (`HasProofOfNoSync`). Signing is unchanged.
Of 53 stops of 2a448cc validators, 8 were refused before and none after. All 53 were refused with a zeroed batch file.

**Test.** `TestExportAcceptsARotatedLogOfAnEarlierRelease`. **Cost.** One more read of the batch file.

**Still open.** A log that was never appended to has a batch file of zeros, so its files equal those of a log whose batches were zeroed, and no reader can distinguish them
(`TestKnownIssueExportRefusesAnIntactLogWithoutABatch`). A rotated log of 2a448cc without an old batch at its end offset is refused too.
`CreateLog` could write a marker, but that changes when a validator treats its log as a copy, which is a signing rule. It was not tried.
