# `transfer.js` hid a payment, or reported one payment four times

**Found by** independent testers (models). After one closed connection it printed only `fetch failed`, although the funds had moved, so a rerun paid twice.
Four concurrent runs all exited with 0 for one transfer.

**Cause.** A failed call was an uncaught exception, the program took no nonce, and nothing recorded a nonce in use.

**Fix.** A failed call is `unknown` and is followed by the same transfer. The program prints the id and the nonce, and takes that nonce for a retry.
It reads a fresh nonce, and `KEY_FILE.pending` blocks new payments until the current one is decided.

**Test.** `examples/node/transfer.test.js`. **Cost.** Without a nonce argument, the key's directory must be writable.

**Found later** by an independent tester of the clients (a model), by reading. The records were written without a sync of their directories, so a power loss could remove them,
and the parser's error for a damaged key file quoted a part of the seed. The directories are now synced before the first send, which `strace` shows and no test does. The error names only the file (`transfer.test.js`).
