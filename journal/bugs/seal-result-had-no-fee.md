# `resolve --seal` reported the fee 0 and no time

- **Found by** a review of the export.
- **Symptom.** A final result from a seal had `"fee": 0`, although its sender had paid one.
- **Cause.** The seal had no fee, and the command ignored the time in its commits.
- **Fix.** The seal has the fee of each epoch, and its root in the genesis covers them.
- **Test.** `TestPaymentsOfAnExportedChainAreResolvedWithItsLastSeal` compares both with the original result.
- **Cost.** The seal root of an export differs from the one that an earlier release states for that height. Earlier seals still open with their own genesis.
