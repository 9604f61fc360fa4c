# The transitions filled proof files and nodes

**Found by** an independent test of governance.

**How it showed.** After 6,000 changes of 23 KB, `proof` and `account --out` failed because the file exceeded 256 MiB, also with a current anchor. Each command first downloaded every transition, and a validator held 1,284 MiB.

**Cause.** An anchor did not determine its validators without all earlier steps. A node kept each record, its decoded changes, and a copy of all retired keys per epoch, which grew quadratically.

**Fix.** [Summaries](../decisions/epoch-summaries.md) for clients and files. A node keeps the latest 16 records in memory, and reads the others from their files with a checksum. Its states drop their changes and share the retired keys.

**Tests.** `TestAnchorSparesTheEarlierTransitions`, `TestAnchoredClientFetchesTheEpochsOfEarlierBlocks`, `TestNodeCannotFalsifyTheSummaryOfAnAnchor`, `TestOnlyTheLatestTransitionsStayInMemory`, `TestHeavierTransitionReplacesOneOnDisk` and `TestRecordThatIsDamagedAfterTheStartIsNotServed`.
The first reproduction builds an anchor of three fields and verifies from the genesis, so it was ported: a file of 138 MB of transitions still cannot be written, and its error now names the remedy.
With the fourth field, the same 6,000 changes give files of 2.9 and 5.3 KB, a transfer takes 0.1 s, and the validator holds 46 MiB, against 25 at epoch 1,000.

**What remains.**

- Each epoch's keys and members stay in memory, because every decoder of stored data reaches them through `Network.Previous` without an error path. That is about 65 KB per epoch at 300 validators, by the sizes of the structures.
- `governance` commands replay every change, since no hash covers the names, the governance keys or the churn budgets.

**Account proofs.** A sparse state with entries in all six levels gives these sizes, in bytes. Absence lists a bucket of the mean size, without recent changes. A shorter one needs another root of the address set.

| accounts | 300 changed accounts per block | 4,000 | 16,000 | absence |
| --- | --- | --- | --- | --- |
| 15 million | 7,178 | 7,854 | 8,240 | 7,937 |
| 100 million | 7,370 | 8,046 | 8,432 | 49,441 |
