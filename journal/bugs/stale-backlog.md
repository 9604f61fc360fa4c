# An honest validator was paused for its backlog

**Found by** a developer (a model), in seed 281 of the simulator's `faults` at 5 validators.

**Symptom.** After a cut of 2.9 s in one direction, a validator stopped reading from an honest peer.

**Cause.** The peer's units of that time arrived at once. Each was of an ended era, and queued a notice of that. Beyond 24 the queue refused them, and each refusal was charged as an ignored retry time.

**Fix.** A peer gets at most one such notice in 10 ms. A steady flood is still charged.

**Test.** `TestBacklogFromAnEarlierEraDoesNotPauseItsSender`.
