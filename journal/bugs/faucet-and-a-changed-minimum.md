# A faucet amount that `check-config` accepted prevented the start

- **Found by** an independent test of the operator's tools (a model).
- **Symptom.** After governance had lowered `minimum_balance`, a validator with a lower `api.faucet_amount` exited at its start.
- **Cause.** The start compared the amount with the genesis, and `check-config` with the latest epoch.
- **Fix.** A value that governance can change no longer prevents a start. Each request compares the amount with the current minimum.
- **Test.** `TestFaucetBelowTheCurrentMinimumBalanceStartsAndRefuses`.
