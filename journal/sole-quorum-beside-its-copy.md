# A sole quorum forked when its original resumed after a takeover

**Found by** an independent tester of the core (a model), on real processes, in 4 of 5 runs. It is not fixed.

**Symptom.** With weights 7, 1 and 1, the heavy validator is paused and copied. The copy starts after `confirm-moved-home`, and the original resumes. Both finalize different blocks.

**Cause.** Its own weight completes a registration, so neither process needs a peer.

**No fix was tried.** Such a validator finalizes without any peer. It cannot tell absent peers from peers that follow its copy.

**Test.** `TestKnownIssueSoleQuorumSignsBesideItsCopy`.
