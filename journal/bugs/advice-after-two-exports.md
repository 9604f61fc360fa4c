# The advice after two exports paid twice

- **Found by** an independent tester of the operator's tools (a model), in [an unreleased fix](unrecorded-retry-after-an-export.md).
- **Symptom.** A payment of chain A was retried on C, after exports from A to B to C. The command refused it, but advised a look-up on B. That found nothing, so the user paid again.
- **Cause.** The message assumed that the first attempt was on the direct predecessor, the only chain that a genesis names.
- **Fix.** It states that condition. For an earlier chain it refers to `--nonce-chain-id`, which prints the transfer's id there. In the rerun, that look-up gave `applied`.
- **Test.** `TestRetryAfterTwoExportsIsReferredToItsFirstChain`.
