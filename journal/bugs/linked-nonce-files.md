# Symbolic links split the record of a key's nonces

**Found by** an independent tester (a model), from the code.

`transfer` replaced a nonce file that was a symbolic link, and `transfer.js` kept its state beside a link to the key. Two users of one key then had
separate records, and could give equal payments one id. Both now resolve the link. `transfer` refuses a dangling one.

**Tests.** `TestNonceFileIsUpdatedThroughASymbolicLink`; "symbolic links to one key share its state" in `transfer.test.js`.
