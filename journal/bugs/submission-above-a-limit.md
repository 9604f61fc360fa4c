# A submission above a node's limit moved funds and then timed out

**Found by** an independent test of [the limits of thresholds](thresholds-after-a-change.md). After a change of 41%, a submission at 60% was applied, and each resend ended with a retryable `timeout`.

**Cause.** Only reads checked the limit.

**Fix.** The node refuses a new transfer with `threshold_unreachable`, which is not retryable. A transfer that is already ordered above the limit gets `unknown` with that reason, and one below it still gets `final`. An error for the whole call would have hidden that result.
During the first era after the change, and for at least 6 s, the limit can still rise, so transfers are admitted. Clients that do not know the reason, and the Go client with `SkipProofs`, try other nodes until their timeout.

**Test.** `TestSubmissionAboveALimitIsRefusedBeforeAdmission`.

**Later.** A resend that the Go client could not prove for that limit still ended with `timeout`, also in `resolve`. It now keeps the reason (`TestResendAboveTheLimitOfAChangeNamesThatLimit`).
