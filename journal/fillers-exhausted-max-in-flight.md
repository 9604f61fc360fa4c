# Gap fillers exhausted `MaxInFlight`

- **Found by** an independent tester of the clients (a model), on real processes.
- **Symptom.** After 500 concurrent equal payments with a `MaxInFlight` of 16, 167 of 240 later single payments of 12 idle wallets failed.
- **Cause.** The fillers for the refused nonces used up the limit. The transfer that waited for them was refused, which canceled them.
- **Fix.** Fillers do not count toward the limit. They are still refused at the limit, unless a transfer in flight waits for them, so that a refused payment starts none. In the rerun, 1 of 240 failed, directly after 16 payments had timed out, whose resends do count.
- **First attempt.** Without that exception, payments that filled the limit kept out their own fillers.
- **Unchanged.** Payments of the burst itself can end as `unknown`, as one behind a refused nonce does if no later payment takes that nonce. We did not trace each.
- **Cost.** `InFlightCount` can exceed `MaxInFlight` by the number of fillers.
- **Tests.** `TestGapFillersDoNotExhaustMaxInFlight`, `TestPaymentsAtMaxInFlightDoNotExcludeTheirGapFillers`.
