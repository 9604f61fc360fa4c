# One paused peer throttled a validator that is a quorum alone

**Found by** an independent tester of the uplink drain (a model), in 3 of 3 runs.

**Symptom.** With weights 10, 1, 1, 1 and an uplink of 16 Mbit/s, pausing one peer lowered the rate from 3,000 transfers a second to between 1,478 and 2,108.

**Cause.** One large block starts a drain, which waited for the largest backlog. The paused peer held each drain for the full 3 s.

**Fix.** A peer that misses the deadline of a drain that another peer completed is not waited for until its backlog has ended. It still delays one drain.

**Test.** `TestPausedPeerDelaysOnlyOneDrain`.
