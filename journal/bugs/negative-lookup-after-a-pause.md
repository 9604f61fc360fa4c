# A resumed node gave `not_found` for a final transfer

**Found by** an independent tester of the recorded history (a model), on real processes.

**Symptom.** After SIGSTOP for 13 s, 6 of 24 look-ups and proofs that were open at the resumption gave `not_found` for a transfer that had been final for 12 s.

**Cause.** The call ran before the consensus loop. The [earlier fix](old-state-after-a-short-fault.md) covered only heights, balances and the status.

**Fix.** For 1 s after a pause, a look-up that finds no final result gives `unavailable`.

**Test.** `TestLookupIsNotNegativeAfterAPause`. The tester's case passed one rerun on real processes.
