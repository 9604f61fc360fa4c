# A spent balance at the current height

- **Found by** an independent tester of the wallet's fixes (a model).
- **Symptom.** A lying node reported a cut-off archive's balance with the current height, and `account` printed both.
- **Cause.** `refreshAccounts` skipped the replay of the blocks if the two states were equal.
- **Fix.** The later height needs that replay. Without it, the result has the lower height.
- **Test.** `TestOldStateIsNotReportedAtALaterHeight`.
- **Remains.** A lying node can give the current state too low a height. The caller then takes a right balance for an older one.
- **Cost.** Beside a stale node, `account` reads up to 256 blocks even if the states are equal.

What remained is fixed in [balances-without-a-proof.md](../decisions/balances-without-a-proof.md).
