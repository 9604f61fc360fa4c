# A home that stopped cleanly during its registration counted as a crashed one

**Found by** an independent tester of the core (a model), on real processes, in 3 of 3 runs. It is not fixed.

**Symptom.** A validator gets SIGTERM while its registration lacks a quorum, and is moved. With another validator absent, the chain stalls.

**Cause.** A clean stop records only the end of a registered start.

**No fix was tried.** Recording that end would advance the count past an unregistered id, so repeated starts could take an old copy past the current home. Keeping the id would let two copies register the same one.

**Test.** `TestKnownIssueCleanStopDuringARegistrationCountsAsACrash`.
