# A resumed node gave `unknown_sender` for a funded account

- **Found by** an independent tester of the recorded history (a model), by reading. A developer reproduced it on real processes.
- **Symptom.** After SIGSTOP for 13 s, 14 of 30 submissions that were open at the resumption were refused with `unknown_sender`. The sender had been funded for 12 s.
- **Cause.** The call ran before the consensus loop, like [a look-up](negative-lookup-after-a-pause.md).
- **Fix.** For 1 s after a pause, `catching_up` replaces `unknown_sender`, `nonce_too_high`, `nonce_conflict` and `uncovered_limit`. In the rerun, all 30 gave `catching_up` or `no_quorum`.
- **Limit.** The refusal metric counts the original reason. A pause under 4 s counts as ordinary lag, for which these reasons are retryable.
- **Test.** `TestRefusalAfterAPauseIsNotBasedOnTheOldState`.
