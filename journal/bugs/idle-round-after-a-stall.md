# A long idle round prolonged `no_quorum`

**Found by** an independent tester of the core (a model).

**Symptom.** With `idle_round = "10s"`, validators refused transfers for a whole idle round after a stall had ended, in 7 of 12 runs.

**Cause.** Only a final block ends the state. The rounds that would finalize one were idle, because the state refuses the transfers that end an idle round.

**Fix.** Both parts apply only to an `idle_round` above 500 ms. A leader does not wait for it in the six rounds after a stall or its restart.
And the state ends with the stalled round, unless the finality timeout has expired. The second part alone did not cover a stall longer than that timeout.

**Test.** `TestIdleRoundDoesNotProlongAStall`.

**Cost.** Up to six empty blocks per stall.
