# A payroll that an export interrupted could not be finished

**Found by** an independent test of the operator's tools.

**Symptom.** A halt stopped `pay` after 16,592 of 100,000 rows. The old chain gave the pending rows no result, and the successor refused the journal.

**Cause.** A journal was bound to one chain id, and a halted chain proves no further expiry. Only payment files could be resolved with the seal of the export.

**Fix.** `pay --seal` at the successor resolves each pending transfer with the seal, which the successor's genesis covers. If all are final or can never execute, one commit stores those results, a record that ends the old chain, and the new chain id.
The run then pays the other rows. Rows of the old chain keep their ids, and are final at any `--threshold`, since a resend would be a new payment.
If the seal lacks an outcome, the journal is unchanged, and a run at the old archive stores it.

`resolve JOURNAL --seal`, which the report tried, cannot work: a journal has no recipients or amounts, so it gives no transfer ids without the CSV file.

**Cost.** Earlier releases refuse a journal that has moved. An export with `--accept-risk` has no seal, so its journals cannot move.

**Tests.** `TestJournalMovesToTheSuccessorAndPaysEachRowOnce`, `TestPayContinuesItsJournalWithTheSealOfAnExport`.
