# An original registered with an obsolete acceptance, and was banned

**Found by** an independent tester of the core (a model), on real processes, in 7 of 7 runs.

**Symptom.** A validator's registration lacks one peer. It is paused or cut off, and its copy takes over. A peer that missed the takeover then accepts the original, which signs and is banned.

**Cause.** Acceptances counted at any age, and only a registered process required confirmations after an interruption.

**Fix.** A registration that took 2 s or more counts as a pause. The process signs and sends no unit until a third of the weight has confirmed its start again. A takeover that a peer misses takes at least 3 s.

**Test.** `TestSlowRegistrationNeedsNewConfirmations`.

**Cost.** One more round trip after a slow registration.
