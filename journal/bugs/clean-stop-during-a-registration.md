# A home that stopped cleanly during its registration counted as a crashed one

**Found by** an independent tester of the core (a model), on real processes, in 3 of 3 runs.

**Symptom.** A validator gets SIGTERM while its registration lacks a quorum, and is moved. With another validator absent, the chain stalls.

**Cause.** A clean stop records only the end of a registered start.

**Fix.** A clean stop logs the new status `startCanceled`. The next process, moved or not, completes the registration of that id, but signs only under the next count, with its own token.
So the count still advances only past a registered id, and two homes compete for one position as after any clean stop.

**Rejected designs.** Recording an end would advance the count past an unregistered id, so repeated starts could take an old copy past the current home.
Signing under the same id would let two copies sign. A new token at the same position is refused by the peers that hold the first.

**Tests.** `internal/replica/canceled_registration_test.go`.

**Cost.** Such a start takes one more round trip. Earlier versions cannot open a log with the new status.

A [second move during a takeover](second-move-during-a-takeover.md) was fixed later.
