# A stream's threshold check accepted a summit proof, and one signer's era

**Found by** an independent test of [the first fix](streams-hung-after-a-limiting-change.md).

**Symptom.** After a crash and a change with a low threshold, a Go stream at 50% still hung without an error. And one validator could end such a stream with a false `ErrThresholdUnreachable`, while nodes were still raising the transition.

**Cause.** The check took any proof of the next block as a sign that the stream can continue, but nodes serve no block at a threshold that only its summit proof reaches. It also read the era from the certificate's first header, whose signer can name any number.

**Fix.** It requires a certificate, and takes the era that most of the signers' weight names. TypeScript has no such check: its streams report each failure to `onRetry`.

**Cost.** The certificate is not cached, so a stream that waits beyond a limiting change requests it again every 2 s.

**Tests.** `TestStreamEndsAtABlockWithOnlyASummitProof` and `TestEraOfOneSignerEndsNoStream`.
