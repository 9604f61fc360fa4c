# `transfer --nonce` ignored an unreadable configuration directory

- **Found by** a review (by a model) of [an earlier fix](ignored-user-nonce-file.md).
- **Symptom.** With `~/.config/bulrush` at mode 000, a payment recorded there was made again after an export.
- **Cause.** Every `stat` error counted as a missing file.
- **Fix.** The command sends nothing if it cannot read the file. It still pays if the file does not exist, or without a home directory that the user can enter, as for a service that inherits another user's `$HOME`.
- **Cost.** With an unreadable `~/.config` or `~/.config/bulrush`, `--nonce` needs `--nonce-file`.
- **Limit.** A record is not checked if a parent of the configuration directory has become inaccessible.
- **Test.** `TestInaccessibleUserNonceFileBlocksThePayment`.
