# `transfer --nonce` ignored the record in the configuration directory

**Found by** an independent tester of the clients (a model). A payment was made with the key in a read-only directory. After an export, and once that directory was writable, the same command paid again.

**Cause.** The command read the file in `~/.config/bulrush` only while `KEY.nonces` was not writable.

**Fix.** Without `--nonce-file`, it checks that file if it exists, before it records the attempt.

**Failed attempt.** The first version wrote a new `KEY.nonces` with `"accounts": null` when it blocked a payment, which later commands rejected.

**Tests.** `TestUserNonceFileIsCheckedOnceTheDefaultFileIsWritable`, `TestWritableNonceFileNeedsNoConfigurationDirectory`.

**Cost.** That file holds only the highest nonce per chain. On a new chain, any `--nonce` up to it needs `--nonce-file`.
