# A node's `timeout` was reported as `unreachable`

- **Found by** a model that checked the tests, with syncs that stalled for over 3 s. It was not rerun on real processes.
- **Symptom.** An account read failed because its height had not reached the node's threshold, and `GetFailureReason` gave `unreachable`.
- **Cause.** The client parsed a reason only if no detail followed it.
- **Fix.** It parses the reason before the detail, and keeps the message. There is no cost.
- **First attempt.** It could hide a `Pruned` detail, as a follow-up tester (a model) found by reading.
- **Tests.** `TestUnavailableReasonSurvivesADetail`, `TestPrunedDetailTakesPrecedenceOverAnUnavailableReason`.
