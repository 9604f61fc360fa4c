# A removed validator needed an observer slot to deliver its transition

**Found by** an independent test of the core. Four of five validators ran, with `max_observers = 0`. Only the one that was being removed completed the transition, and the other three stayed in the old epoch without a quorum.

**Cause.** The removed validator dialed as an observer, and was refused for lack of a slot.

**Fix.** A validator that has no quorum or is catching up, and has no slot for an observer, checks the dial's tag against the keys that may have left the set. It lends such a key the standby slot of its former index, until a standby needs that.
The same connection delivers [the last blocks](removed-validator-held-the-last-blocks.md). The dialer is unchanged, so it may run 0.5.0.

**Test.** `TestRemovedValidatorNeedsNoObserverSlotAtAValidatorOutOfService`.

**Cost.** In those states, a refused dial that claims a later epoch costs one MAC per validator, within the rate limit of its source address.
