# `transfer --nonce-file KEY` destroyed the key

**Found by** an independent tester of the clients (a model). Shell completion yields the key's path for `KEY.nonces`, and the command replaced the key with nonce records.

**Cause.** The reader ignored unknown fields and preset the version, so most JSON objects counted as an empty nonce file. `proof --out` replaced any file too.

**Fix.** An existing nonce file must be a regular file with exactly the known fields. `proof --out` replaces only a proof file or an empty file.
`keygen` and `export` already refused an existing file.

**Test.** `TestCommandsReplaceNoFileOfAnotherKind`. **Cost.** None.
