# `export` wrote old balances when the log was damaged or discarded

**Found by** an independent tester of the operator's tools (a model).

**Symptom.** With one damaged block and no usable log, `export` wrote the genesis balances and exited with 0, although later blocks were stored.

**Cause.** The log was the only witness of final heights, and a lost log counted as an empty one.

**Fix.** `export` also refuses if a stored block or certificate is above the executed height, if the log is damaged, or if the home has no data at all. It prints the store's warnings.
A consistent old backup with a discarded signing state still exports its own height, because nothing in it shows a later one.

**Test.** `TestExportWithoutALogRefusesKnownLosses`.
