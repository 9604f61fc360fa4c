# `account --at --out` wrote a file that `verify` refused

**Found by** an independent test of the clients.

**Symptom.** For an account with 401,000 entries between two provable states, the command exited with 0 and wrote 200 MB, which `verify` refused.

**Cause.** The decoder limits the entries of every balance file. The client checked that limit only for a statement.

**Fix.** The encoder has the limit of the decoder. Since a file has further limits, `proof`, `account` and `statement` also verify what they have encoded before they write it.

**Cost.** These commands decode and verify their file once. Such an account still has no balance file; without `--out`, its balance is printed.

**Test.** `TestEncodeBalanceFileRefusesMoreEntriesThanItsDecoderAccepts`.
