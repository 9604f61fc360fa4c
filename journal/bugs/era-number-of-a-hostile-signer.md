# One signer's era number made stored certificates invalid

- **Found by** an independent test of the core (a model), with one faulty validator of four.
- **Symptom.** After the next governance change, `statement`, `history` and `blocks` failed at each archive that had followed that validator.
- **Cause.** Verification ties a certificate's headers to one era id, but took the era number from the first header alone. A future number passes in the latest epoch, and fails once there is another. The TypeScript client refused such a certificate at once.
- **Fix.** The era is the number that most of the signers' weight names, in Go and in TypeScript. Refusing these certificates instead would have left the stored ones invalid, and penalized the honest nodes that hold them.
- **Tests.** `TestWrongEraNumbersOfHostileSignersLeaveACertificateValidInLaterEpochs`, and `certificate.test.ts`.
