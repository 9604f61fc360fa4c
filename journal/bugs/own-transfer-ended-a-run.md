# A wallet took its own transfer for another program's

- **Found by** an independent tester of the recorded history (a model).
- **Symptom.** With a hardware signer, payment A is refused, B takes its nonce and C the next. A retry of A times out but is ordered. C is applied, and was `unknown` with `nonce_conflict` in 8 of 8 runs.
- **Cause.** The wallet kept one transfer per nonce, so B's `stale_nonce` ended its run of owned nonces.
- **Fix.** It also keeps the ids of replaced transfers, and a proved conflict with one of them continues the run. Another wallet's marker still ends it.
- **Cost.** 32 bytes per refused payment, until its nonce has a result.
- **Test.** `TestRefusedTransferThatTakesItsNonceBackKeepsTheRun`.
