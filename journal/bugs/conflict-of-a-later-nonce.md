# The retry of an own final payment reported a conflict

**Found by** an independent tester of payments (a model), in 3 of 3 runs.

**Symptom.** After `--nonce 1` had met another program's equal payment, a retry of the final payment with nonce 0 gave `unknown` with `nonce_conflict`.

**Cause.** The command recorded the conflict in `evicted_nonce`, which covers every lower nonce.

**Fix.** The mark is an optional field of the one transfer, `has_equal_payment`.

**Test.** `TestConflictOfALaterNonceLeavesAnEarlierPaymentFinal`.

**Cost.** One optional field in the nonce file.
