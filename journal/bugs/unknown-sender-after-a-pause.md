# A resumed node gave `unknown_sender` for a funded account

- **Found by** an independent tester of the recorded history (a model), by reading. A developer reproduced it on real processes.
- **Symptom.** After SIGSTOP for 13 s, 14 of 30 submissions that were open at the resumption were refused with `unknown_sender`. The sender had been funded for 12 s.
- **Cause.** The call ran before the consensus loop, like [a look-up](negative-lookup-after-a-pause.md).
- **Fix.** For 1 s after a pause, `catching_up` replaces `unknown_sender`, `nonce_too_high`, `nonce_conflict` and `uncovered_limit`. In the rerun, all 30 gave `catching_up` or `no_quorum`.
- **Limit.** The refusal metric counts the original reason. A pause under 4 s counts as ordinary lag, for which these reasons are retryable.
- **Test.** `TestRefusalAfterAPauseIsNotBasedOnTheOldState`.

## After a shorter pause

- **Found by** an independent tester (a model): after a pause of 3 s, 20 of 20 submissions gave `unknown_sender`.
- **The node is unchanged.** Without any pause, 4 of 6 submissions directly after the funding gave it too. A node may lag, the refusal is retryable, and the Go client and `transfer.js` retry it. The manual now says whose state the reason describes.
- **Symptom that was a bug.** `transfer --nonce` exited with 1 for a funded account in 7 of 12 calls after pauses of 0.5 to 3 s. Without `--nonce`, 0 of 6 did.
- **Cause.** The command reports that refusal at once. Only its read of the next nonce waited for new blocks, and `--nonce` skips it.
- **Fix.** After `unknown_sender` it makes that read and submits once more, if over 1 s remains. In the rerun, 0 of 24 calls failed.
- **Cost.** With `--nonce`, an unfunded sender is refused two blocks later, as without it.
- **Not built.** A wait in the node would let unsigned requests hold its memory and start quorum reads.
- **Test.** `TestGivenNonceReportsAnUnknownSenderOnlyAfterNewBlocks`.
