# A validator that is a quorum alone throttled itself over a long round trip

**Found by** an independent tester of client records (a model), in the [backpressure](../decisions/narrow-links.md#a-validator-that-is-a-quorum-alone) of such a validator.

**Symptom.** With all peers 200 ms away on an unlimited link, it ordered 3,500 to 4,000 transfers/s instead of 14,000.

**Cause.** The backlog included unacknowledged bytes in transit, so it ordered about 64 KiB per round trip.

**Fix.** The broadcasts of the last round trip, up to 0.5 s, do not count. The same run orders 11,300 to 13,000 transfers/s.

**Test.** `TestBroadcastsInTransitStartNoDrain`.

**Cost.** A narrow link is detected one round trip later. Only Linux reports the round trip.
