# A validator that is a quorum alone never applied a change that needed the others

**Found by** the simulator, in seeds 1676 and 2820 of the suite `changes`.

**Cause.** That validator waits for nobody. With eras of four or eight rounds of 25 ms, each era ended before the units of its distant peers arrived, so they never counted as active.

**Fix.** While it holds a change, its rounds last at least its median round trip, up to `idle_round`.

**Cost.** Such a chain runs at the pace of an ordinary one while a change is pending.

**Test.** `TestChangeAppliesAlthoughTheNewSetLags`.

Seed 136 of the wider suite (five validators) showed a remainder. A new epoch resets the measured round trips, and only a unit for a collector or a broadcast measured them again. A validator that led every round sent neither. A pending change now causes the measurement (`TestSoleQuorumAwaitsItsPeersForASecondChange`).
