# An observer resumed 11 s after a heal

**Found by** an independent tester of histories (a model), who saw it once on two archives. A developer repeated the symptom on real processes.

**Symptom.** Five archives reach two of seven validators, and all validators are paused for 6 s. The validators finalize 0.3 s after they continue, and the archives after 9.7 to 11.2 s.

**Cause.** An observer replaces a validator that does not respond, and did not dial it again for 10 s, even if it reached no other.

**Fix.** An observer that is out of service and has fewer than four connections dials a replaced validator again after 2 s. The same run takes 2.2 to 3.4 s.

**Test.** `TestObserverOutOfServiceRedialsAReplacedValidator`.

**Cost.** Such an observer may spend a dial on a validator that is still paused.

**Wrong guesses.** In 38 runs that dropped the packets of observers, of validators or of both for 4 to 35 s, every archive resumed within 2.5 s.
So did an archive that reached one validator throughout a stall. The tester's own faults are not known, so its case may have had another cause.
