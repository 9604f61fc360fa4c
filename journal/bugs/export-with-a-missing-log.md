# `export` took a missing log for a discarded one

**Found by** an independent tester of the operator's tools (a model), who tried to break [an earlier fix](export-without-log.md).

**Symptom.** Without `data/blocks` and the log, `export` credited 85,000 of 145,000 final units and exited with 0.

**Cause.** It accepted a missing `log` beside `log.batches`, and a missing directory above height 0.

**Fix.** Only an existing, empty `data/signing` counts as discarded, and `discard-signing-state` creates it. The loss of every file in that directory looks the same.
A tester of disk faults (a model) saw the same mistake for a zeroed `log.batches`, which `export` now refuses in a validator. It cannot tell that from a log without any batch,
as in a new home or one that the previous release left exactly at an era change, and refuses those too. Healthy observers have such logs, so they are exempt.

**Tests.** `TestExportRefusesAMissingLogUntilItIsDiscarded`, `TestExportRefusesAZeroedBatchFile`.

**Later.** Leads of independent testers (models) showed two more cases in tests: an observer's zeroed `log.batches`, and one from before the last rotation beside a newer `log`.
The [salt stamps](export-refused-an-intact-log.md) reveal both, so observers are no longer exempt, and a starting observer treats its heights as lost.
An older copy from the same era [needed another fix](export-with-an-older-batch-file.md). Tests: `TestExportRefusesTheZeroedBatchFileOfAnObserver`, `TestExportRefusesABatchFileFromBeforeTheLastRotation`,
`TestObserverWithAZeroedBatchFileHasLostItsHeights`.

**Cost.** `export` also refuses an observer's intact log that an earlier version never wrote to.
