# A new observer rarely reached 50%

**Found by** an independent tester of the recorded history (a model), on real processes.

**Symptom.** One of ten validators stopped at height 700, and an observer then joined by snapshot. Its height at 50% rose only every 720 blocks, and payments at 50% timed out there.

**Cause.** A peer responds with the one certificate that raises a threshold the most. That was always the last one of 66%. Its block was in the observer's gap, so the observer dropped it and sent the same request.

**Fix.** A node remembers such certificates, and its requests count them as held until their blocks are stored. Peers need no upgrade.

**Test.** `TestCertificateInAGapDoesNotStarveAnObserver`. The tester's case passed one rerun on real processes.

**Cost.** One request, 0.5 s, for each such certificate after a start.
