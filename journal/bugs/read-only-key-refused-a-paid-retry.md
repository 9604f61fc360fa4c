# With a read-only key directory, the retry of a paid transfer was `refused`

- **Found by** an independent tester of the clients (a model).
- **Symptom.** `transfer --nonce` ended `unknown` in a stall. Its retry at a node without a quorum printed `refused`, and the payment was applied.
- **Cause.** The user's nonce file had the first attempt, but only its records of other chains were checked.
- **Fix.** A refusal is `unknown` if that file had this nonce or a higher one for the current chain, also once the key's directory is writable.
- **Cost.** That file holds only the highest nonce, so a second refusal, or the first of a lower nonce, is `unknown` too.
- **Test.** `TestRetryOfAPaymentInTheUserNonceFileIsNeverRefused`.
