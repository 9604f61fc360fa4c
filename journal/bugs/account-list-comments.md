# Account rows that were skipped as comments

- **Found by** an independent tester of the operator's tools (a model).
- **Symptom.** `genesis build` exited with 0 and omitted rows whose first cell was `#N/A` or `#2 treasury`. It also ignored an export's origin line that sorting had moved.
- **Cause.** `encoding/csv` skips every line that starts with `#`.
- **Fix.** Such a line is an error with its number if it has an address, a number in the balance column or a formula error. Using the row instead was rejected: `#alice,ADDRESS,5` may as well be an account that somebody disabled.
- **Tests.** `TestEveryAccountRowIsUsedOrNamedInAnError`, `TestExportWithAMovedOrReformattedOriginLineIsRejected`.
- **Cost.** An account can no longer be commented out.
