# transfer.js repeated its previous payment

**Found by** an independent tester of the wallet (a model). Behind an observer with 0.3 s of latency, two runs reported 10,000, and 5,000 arrived.

**Cause.** The observer finalized new blocks but still had the old nonce, and the example kept no record of a decided payment or of a run with a nonce.

**Fix.** `KEY_FILE.state` has an empty file for each sent transfer and for the highest consumed nonce. A new payment starts above that nonce and never
takes a sent id. The refusal of a transfer that an earlier run sent is `unknown`.

**Tests.** The last two of `examples/node/transfer.test.js`.

**Cost.** The key's directory must be writable. Node.js has no randomized Ed25519, so no other program may use the key.
