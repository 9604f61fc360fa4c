# A follower counted part of its lag twice

**Found by** `TestValidatorOnANarrowLinkServesWithoutInterruptionAndHoldsAllEvidence`, with seed 7 at 08de0bd. That [fix for stars](star-stayed-slow-after-a-stall.md) had only changed the schedule.

**Symptom.** After a 2 s pause of three validators, a follower reported that "the validators that this node follows are themselves behind". Its state was 2.6 s old, and the limit is 4 s.

**Cause.** One peer stated that it had no quorum, so the lowest lag of any peer became the age of the previous statement, 1.4 s.
The follower subtracted that from the time of the last poll whose height it had reached. That poll was older than both statements, so the 1.4 s were already part of its age.

**Fix.** Each poll keeps the lowest lag of its own time. The lag that two peers confirm still applies at once.

**Test.** `TestTimeBetweenPollsCountsOnceTowardsTheLag` fails at an age of 2.5 s without the fix. It also requires the report at 4 s. The case was not reproduced on real processes.

**Cost.** While only one peer states a lag, a follower can serve for the whole 4 s that are documented.

**Other seeds.** At dbfd68c, the fault test also failed in 2 of about 350 cases, with seeds 117 and 143 at 1.5 Mbit/s. In the second, no peer stated a lag, and the follower was itself late. Neither cause was repaired.
