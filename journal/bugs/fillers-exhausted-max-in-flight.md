# Gap fillers exhausted `MaxInFlight`

- **Found by** an independent tester of the clients (a model), on real processes.
- **Symptom.** After 500 concurrent equal payments with a `MaxInFlight` of 16, 167 of 240 later single payments of 12 idle wallets failed.
- **Cause.** The fillers for the refused nonces used up the limit. The transfer that waited for them was refused, which canceled them.
- **Fix.** Fillers do not count toward the limit. They are still refused at the limit, unless a transfer in flight waits for them, so that a refused payment starts none. In the rerun, 1 of 240 failed, directly after 16 payments had timed out, whose resends do count.
- **First attempt.** Without that exception, payments that filled the limit kept out their own fillers.
- **Unchanged.** Payments of the burst itself can end as `unknown`, as one behind a refused nonce does if no later payment takes that nonce. We did not trace each.
- **Cost.** `InFlightCount` can exceed `MaxInFlight` by the number of fillers.
- **Tests.** `TestGapFillersDoNotExhaustMaxInFlight`, `TestPaymentsAtMaxInFlightDoNotExcludeTheirGapFillers`.

## Resends: still open

A follow-up tester of the clients (a model) ran external signers with a `MaxInFlight` of 8, abandoned payments and node faults. Afterwards, 7 of 24 wallets refused every payment as `overloaded` for the 40 to 100 s of the test, before this fix as well as after it.
By reading, the wallet's resends fill the limit while they wait behind a free nonce. No fix was attempted, for lack of time: an exemption would remove the bound on transfers in flight during an outage.
`TestKnownIssueWalletResendsExhaustMaxInFlight` shows that a resend excludes a payment, but not that this lasts on a healthy network.
