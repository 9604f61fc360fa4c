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

## Bugs in that fix

An independent test of the fix found these.

**A finished payroll was paid again at the successor**, with `--seal` and another `--out`. The record in `--state-dir` counted a finished journal only on its own chain, and `--seal` accepted an empty journal.
Now a finished journal counts on every chain, because a genesis does not name its earlier ancestors, and `--seal` refuses an empty journal. The cost: a file that was rehearsed on another network, with the same key and path, needs `--repeat`.
Tests: `TestFinishedPayrollNeedsRepeatOnEveryChain`, `TestSealRefusesAnEmptyJournal`.

**A run with a genesis that never started left 21,451 of 30,000 rows unpayable.** The journal had moved to that chain, and nothing moved it back.
Now a move is reverted as long as it is the journal's last record, that is, until a transfer is signed for the successor. Changing only the chain id would be unsafe: the second genesis can come from an export at another height, which has a transfer that the first seal reported as never executed.
The move therefore stores copies of the pending records, and the revert restores them for the new seal. Committing the move only with the first new transfer would leave no way across two exports.
Test: `TestJournalLeavesASuccessorWithoutItsTransfers`.

**After two exports, the CSV file was refused** if its addresses had the first chain's prefix. Any prefix is now accepted for a journal that has begun, whose hash of the rows fixes the recipients.
Test: `TestPayAcceptsAnotherPrefixOnlyForRowsThatHaveBegun`.

The test with real processes had no pending row, so it passed with a seal that reported every transfer as expired. It now has one.
