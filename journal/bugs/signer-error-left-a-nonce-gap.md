# An error of the signer left a nonce gap

- **Found by** an independent tester of the clients (a model), on real processes.
- **Symptom.** One of 20 concurrent signatures failed. 18 payments and their retries then timed out, in 3 of 3 wallets.
- **Cause.** The nonce was freed for a next payment, and only skipped nonces got a filler.
- **Fix.** Every 500 ms, a payment in flight fills up to 4 such nonces below its own. In the rerun, the other 19 payments of each wallet were final.
- **Failed attempt.** The nonce first counted as skipped. A follow-up tester of the clients (a model) showed that 256 signer errors then reached the skip limit, and later payments failed for minutes. Retried errors in a batch did the same, and once a filler probably displaced a signed payment.
- **Regression.** [A slow signer delayed results](slow-signer-delayed-send.md).
- **Cost.** The signer may be asked for one filler, and again every 500 ms while it fails and a payment waits.
- **Unchanged.** The nonce of a refused payment gets no filler, because its caller may resend it. Later payments wait for that.
- **Tests.** `TestNonceOfAFailedSignatureGetsAFiller`, `TestFailedSignaturesDoNotCountTowardTheSkipLimit`.
