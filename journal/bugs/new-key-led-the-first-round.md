# A new key that led the first round of its epoch crashed validators

**Found by** 4,000 seeds of the simulator's `changes` suite, two of which ended with `slice bounds out of range [:-1]`.

**Cause.** The handover to the next era omitted new keys and equivocators from the leaders of round 1. A validator still follows any valid proposal that over a third of the weight cites, and then used its leader's rank, -1.

**Fix.** The handover ranks those leaders last instead. In later rounds only faulty leaders are omitted, whose proposals nobody follows.

**Test.** `TestValidatorsFollowANewKeyInTheFirstRoundOfItsEpoch`.
