# Reruns dropped a payment file's threshold, and could never lower a journal's

- **Found by** an independent test of the clients (a model), with one of four validators down.
- **Symptom.** After one retryable refusal, `transfer --payment-file` reported `final` at 41% although the file required 60%. And after one `pay --threshold 60`, no rerun could finish the payroll, even with `--threshold 33`, and no message named the stored value.
- **Cause.** The command's retry loop used only the flag. `pay` took the maximum of the flag and the journal.
- **Fix.** Retries use the file's threshold. In `pay`, an explicit `--threshold` replaces the journal's, and an error names the one in use.
- **Tests.** `TestRetryKeepsTheThresholdOfThePaymentFile` and `TestPayFinishesAtALowerThresholdOnlyOnRequest`.
