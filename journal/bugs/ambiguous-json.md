# `verify` accepted a proof file with a false amount

**Found by** independent testers of the clients and of field use (models). With `"amount": 5000000, "Amount": 5` the command exited with 0, and `jq` read 5,000,000.

**Cause.** `encoding/json` matches names in any letter case, also through the Kelvin sign and the long s, and keeps the last of two equal names.

**Fix.** `fileio.DecodeJSON` refuses unknown, repeated, upper-case and non-ASCII names. Proof files, the genesis, registrations, nonce files and the file of
addresses use it. A key file may still use any letter case, but no name twice. `verify.js` refuses the same files.

**Tests.** `TestAmbiguousJSONFilesAreRefused`, `FuzzDecodeJSON`. **Cost.** Two more passes over each file.

A later tester (a model) found that `verify.js` rounded fractions and ignored `"transfer": 0`. It refuses both now (`proof.test.js`). `verify` still reads null as zero or empty.
