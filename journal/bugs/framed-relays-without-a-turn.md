# A suspended attacker framed no relays

**Found by** a simulator campaign: `bulrush-sim run --suite attacks --first 94011953 --count 1`. It is a defect of the scenario, not of the node, and is not fixed. The seed passes on f49b33a.

**Symptom.** The run fails because `framed_relays` has taken no effect 3 min after the heal. The chain resumes in one round and reaches height 543.

**Cause.** Every 2 s, that attack searches 13 distant rounds, one per validator, for a round that it leads first. Its only attacker also runs `forged_shards`, for which peers disconnect it.
It misses its turns, and is suspended for 8, 16 and then 64 eras. It is in the schedule only in eras 0, 9 and 26, and their six searches find no round.

**Test.** None. The check is right to report an attack without an effect, so it is unchanged.
