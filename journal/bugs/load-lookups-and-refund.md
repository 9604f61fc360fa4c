# `load` failed with many accounts, and kept funds after an overload

**Found by** an independent test of the limits.

**Symptom.** With `--accounts 100000`, the command failed after 50 s and blamed the network. After an overload, the key lost 2 units per refused transfer, 352,332 in one run.

**Cause.** One `--timeout` covered all look-ups. The refund used an estimate, which charged each transfer that had not expired, even one that was never sent.

**Fix.** Each look-up has its own timeout. A transfer that was never sent costs nothing. One that was sent and neither applied nor expired marks both its accounts as uncertain, and the refund reads their proved balances.
Such a transfer can still execute and invalidate a refund, so the refund reads and sends again, up to 8 times, until no uncertain account can pay a fee. If it cannot finish, its error says that the next run refunds the rest.

**Cost.** After an overload, at least two more reads per uncertain account. A run without failures reads nothing more.

**Tests.** `TestTimeoutAppliesToEachAccountLookup`, `TestRefundIncludesTheFundsOfRefusedTransfers`.
