# A new payment took the id of the previous one

**Found by** an independent tester of the clients (a model). Consecutive jobs, each with a new wallet, paid one recipient the same amount.
200,000 was reported as paid and 95,000 arrived, without any fault. With a cut-off node, `transfer` did the same.

**Cause.** A result is final once one node proves it, so most nodes could still have the old nonce, and of two nonces the client took the lower.
The job signed the previous transfer again and got its result. `transfer --nonce` recorded nothing in the nonce file.

**Fix.**
- `GetAccount` has `wait_for_new_blocks`. A node that is a round behind catches up first, and one that is cut off fails. A tie has no median.
- That cannot expose a node that advances with a constant lag. So a new payment has a randomized Ed25519 signature, and each streamed result names
  the first 8 bytes of the signature in the block. If they differ or are missing, the client reads the whole signature, and for another one reports `stale_nonce`.
- `transfer --nonce` is recorded. The nonce file's lock is now held per update, so that such a command can fill a gap that another one waits for.

No rule of validity or finality changed: validators always accepted any valid signature.

**Faults of the first fix**, found by a tester of the API (a model):
- A deterministic signature in the block gave `stale_nonce`, although it can be a concurrent retry with `--nonce`. That paid twice. It is now `unknown` (`TestConcurrentRetryOfAPaymentIsNeverStale`).
- The nonce file dropped the signature of such a stale payment, so a later `--nonce` said `applied`. It is kept.
- A result without a prefix was not checked (`TestResultWithoutASignaturePrefixIsChecked`).
- Of two nodes, a liar that responded at once set the nonce, because the client waited only 0.5 s for the other. It waits 2 s (`TestQuickLyingNodeOfTwoCannotSetANonce`).

**Rejected.** A probe transfer with a random recipient proves freshness for every signer, but adds a transfer to each job. A round trip to a quorum
of peers needs a new peer message, and observers have only four peers.

**Tests.** `TestNewWalletReadsAFreshNonce`, `TestPaymentWithAnOutdatedNonceIsNotReportedAsPaid`, `TestCommandNeverReportsAnEarlierPayment`, `TestFreshReadNeedsNewFinalBlocks`.

**Cost.** A wallet's first payment, and each `transfer` without `--nonce`, takes two more rounds: about 0.5 s on an idle network. In a stall they fail before signing.

**Remains.** A signer outside the process signs deterministically, so its payments cannot be told apart afterwards. Its wallet ignores nodes below
the highest proved height, but is still misled if every responding node lags by over two blocks (`TestKnownIssueExternalSignerRepeatsAPaymentBehindLaggingNodes`).
The comparison of signatures had further faults, and [payment-attribution.md](../decisions/payment-attribution.md) replaced it with a proof.
