# Export took empty data directories for a discarded signing state

**Found by** an independent tester of the block store (a model), on real processes.

**Symptom.** With unmounted volumes at `data/blocks` and `data/signing`, `export` wrote old balances without a warning.

**Cause.** It assumed that only `discard-signing-state` leaves an empty directory.

**Fix.** That command creates `data/signing-discarded`, which `export` requires and the next start removes.

**Test.** `TestExportRefusesEmptyDataDirectories`. **Cost.** A discard by an earlier release must be repeated before an export.
