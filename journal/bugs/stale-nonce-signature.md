# `stale_nonce` for a transfer of an exported chain

- **Found by** an independent tester of earlier leads (a model).
- **Symptom.** A transfer was applied, the chain was exported, and the sender used the same nonce on the new chain. The resent old transfer got a proved `stale_nonce`, which permits signing again, so it was paid twice.
- **Cause.** The pool returns `VerdictConsumed` before any signature check, and `Service.Submit` made none for that verdict.
- **Fix.** The service checks the signature before it reports a conflict, and responds `invalid_signature`. The Go client makes the same check, since a node can lie. A transfer whose id is final still gets `final`, whatever its signature: the id does not cover it.
- **Test.** `TestInvalidSignaturePrecedesStaleNonce`.
- **Cost.** One signature check per conflict, within the call's CPU share.
