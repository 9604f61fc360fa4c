# A rebuild refused without a direct link to every validator

**Found by** an independent tester of the core (a model), on real processes, in 3 of 3 runs. It is not fixed.

**Symptom.** Two validators have no inbound port. `rebuild-signing-state` on one reports the other as silent. With open ports it succeeds.

**Cause.** Relayed requests are signed, and the rebuild runs without a signer, so that it cannot sign a unit.

**No fix was tried,** for lack of time. It needs a separate signer for relayed requests.

**Test.** `TestKnownIssueRebuildRelaysNoRequests`.
