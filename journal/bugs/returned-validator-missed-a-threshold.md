# A returned validator never learned the thresholds of its absence

**Found by** an independent tester of the recorded history (a model), on real processes.

**Symptom.** One of ten validators was stopped while a payment became final at 56%. Two others then stopped, and it returned in a later era. It held the block, but gave `pending` at 50%, and `blocks --threshold 50` omitted it.

**Cause.** Catch-up proves old blocks with a recent, lighter certificate. A voting validator never requested heavier ones.

**Fix.** After each catch-up, a validator requests them from its peers in turn, every 0.5 s for 20 s, unless its height at the return has reached 66%.

**Test.** `TestReturnedValidatorLearnsTheThresholdsOfItsAbsence`. The tester's case passed one rerun on real processes.

**Cost.** Up to 40 requests per catch-up, and one sync for each certificate that raises a threshold. The validator is ready meanwhile, so its high thresholds lag for those seconds.
