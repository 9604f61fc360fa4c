# One validator made `verify.js` reject every proof

**Found by** an independent tester of Byzantine behavior (a model). A validator added a point of order 2 to each signature. Nodes accept that under ZIP-215, and `verify.js` rejected 20 of 20 proofs.

**Cause.** OpenSSL checks the cofactorless equation. Skipping such a signer would not do, because the proof may need its weight or its proposal.

**Fix.** `ed25519.js` checks the cofactored equation with `BigInt` whenever OpenSSL rejects a signature. It accepts all 196 ZIP-215 vectors in the test data of curve25519-voi.

**Test.** `examples/node/ed25519.test.js`. **Cost.** Some milliseconds per signature that OpenSSL rejects.
