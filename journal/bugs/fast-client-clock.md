# A fast client clock executed a scheduled payment early

- **Found by** an independent test of the clients (a model), with a shifted clock.
- **Symptom.** With a clock 13 s fast, a payment that was scheduled 12 s ahead executed at once. With 75 s, `pay` and `faucet` failed, and had no `--max-block-age`.
- **Cause.** The wallet compared the scheduled time with an estimate that follows the local clock.
- **Fix.** It compares it with the certified block time. Both commands have the flag of the other reads.
- **Test.** `TestFastLocalClockNeverAdvancesAScheduledPayment`.
