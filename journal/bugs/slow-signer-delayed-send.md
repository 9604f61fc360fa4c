# A signer that failed slowly kept `Send` beyond its timeout

- **Found by** a follow-up tester of the clients (a model), on real processes. It was a regression of [an earlier fix](signer-error-left-a-nonce-gap.md).
- **Symptom.** With a timeout of 3 s and signer errors after 5 s, a signed payment's `Send` took 20 to 81 s. Repeated payments timed out after the signer had recovered.
- **Cause.** The goroutine that returns the result signed the fillers, and reserved their nonces meanwhile.
- **Fix.** Another goroutine signs the fillers of failed signatures. A nonce is reserved only afterwards, and the filler is discarded if a payment took it. In the rerun, `Send` took 3.0 s and the repeated payments 0.1 s.
- **Cost.** One signer call can outlive `Send`. Its signature is never sent.
- **Unchanged.** `crypto.Signer` takes no context. `Send` still waits for the signature of its payment, and for those of the fillers of refused equal payments.
- **Tests.** `TestSlowFillerSignatureDelaysNoResult`, `TestFillerIsDiscardedIfAPaymentTookItsNonce`.
