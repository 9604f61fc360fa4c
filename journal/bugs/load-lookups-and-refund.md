# `load` failed with many accounts, and kept funds after an overload

**Found by** an independent test of the limits.

**Symptom.** With `--accounts 100000`, the command failed after 50 s and blamed the network. After an overload, the key lost 2 units per refused transfer, 352,332 in one run.

**Cause.** One `--timeout` covered all look-ups. The refund used an estimate, which charged each transfer that had not expired, even one that was never sent.

**Fix.** Each look-up has its own timeout. A transfer that was never sent costs nothing. One that was sent and neither applied nor expired marks both its accounts as uncertain, and the refund reads their proved balances.
Such a transfer can still execute and invalidate a refund, so the refund reads and sends again, up to 8 times, until no uncertain account can pay a fee. If it cannot finish, its error says that the next run refunds the rest.

**Cost.** After an overload, at least two more reads per uncertain account. A run without failures reads nothing more.

**Tests.** `TestTimeoutAppliesToEachAccountLookup`, `TestRefundIncludesTheFundsOfRefusedTransfers`.

## After a fee change

An independent test of that fix raised the fee during a run. All 8 passes ended as `insufficient_funds`, and the accounts kept 226,000 of 240,000 units: the refund subtracted the fee of the start from an exact balance.
Each pass now fetches the fee, and an applied transfer is charged its proved fee instead of its `MaxFee`. Test: `TestRefundFollowsAFeeChange`.
