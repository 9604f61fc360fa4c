# An import merged a certificate only at the second start

**Found by** an independent tester of storage (a model), on real processes.

**Symptom.** The last 17 imported blocks before a gap had no proof until a restart.

**Cause.** Files are merged in descending order, so a certificate in a later file, or in `certificate`, came before its block was stored.

**Fix.** Such a file is merged again after the others. No rule of validity, finality or signing changed.

**Test.** `TestImportMergesACertificateOfABlockInAnotherFileAtTheFirstStart`.

**Cost.** One more read of those files.
