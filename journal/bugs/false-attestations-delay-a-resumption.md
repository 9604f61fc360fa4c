# False attestations delay a resumption beyond 10 rounds

**Found by** a simulator campaign: `bulrush-sim run --suite attacks --validators 100 --until-resumed --first 94000064 --count 1`.
It was not tried on real processes.

**Symptom.** The first block is reported final 11 rounds and 6.8 s after the heal. The limit is 10 rounds.

**Cause.** 35 validators with 178 of 540 weight run `false_attestations`. They count in each round's quorum and in summits, but in no certificate or summit proof.
A node reports a block only with one of those, which takes 361 of the honest 362.
Rounds do not wait for that weight, so up to 11 honest validators skip a given round, and never name the block that the others name in it.

| finalized height | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8, the era's last |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| honest weight that names it | 343 | 341 | 345 | 355 | 310 | 329 | 0 | 362 |

Block 1 has a summit 0.4 s after the heal. All validators are only sure to name the same block at the end of an era, or at a multiple of 16.
Without the four attackers' additional `withhold_relay` the run takes 7 rounds, and without the three attackers' `forged_shards` 5. Each is one run with another schedule.

**Failed attempt.** With multiples of 4 instead of 16, the seed still takes 11 rounds.

**Fix.** After three rounds without a certificate, a validator that has skipped a round first names the highest block that over half of the weight has named. That completes its certificate.
Doing so in every round would keep a needed validator one block behind for good. Other changes had already moved the seed above, so the fix is shown by its test alone.

**A related delay.** If the holders of leases were a quorum only with hostile ones, restarted validators resumed after 5 s, which can be over 10 rounds.
Peers now also report a stall once the backoff has delayed two rounds. In a scripted case the gap falls from 5.5 s to under 2.5 s.
With both changes, the slowest of 250 seeds with `false_attestations` at 25 validators takes 9 rounds instead of 11.

**Tests.** `TestLateValidatorNamesTheHighestBlockThatLacksOnlyAFewSigners` and `TestHostileHolderDoesNotDelayTheResumptionOfARestartedValidator`.

**It came back** in 18 of 150 schedules of one such scenario. Rounds in which the backoff was suspended did not count, and the restarted validator asked its peers once a second.
Counting every round with an overdue certificate left 7, asking every 250 ms in a small network left 13, and both leave 3. In the one that we traced, the validator still waited for the 5 s. A stall takes the reports of all 16 other honest validators there.

**The remaining causes** were both missing reports, found by logging each response to the restarted validator:

| cause | fix | schedules above 10 rounds |
| --- | --- | --- |
| One or two honest validators had confirmed a competing proposal, and needed a tip's endorsements to go on. Those take a quorum too, so they stayed in one round and counted no overdue ones. | An overdue certificate in a stalled round is a stall. | 4 of 150 before, and 0 of 400 after |
| In `attacks` seed 3020273 four validators restart. Without units of their own they saw no overdue certificate, and the honest holders were no quorum without them. | A validator that cannot sign reports a stall, as it already counted for itself. | 34 of 40 before, and 0 of 60 after |

Neither lets hostile validators cause a resumption that they could not cause before: the validators without a lease already counted toward the other condition, with which a third suffices.
Reporting a stall after two bundles without an aligned quorum changed no schedule, and was not committed.
The tests are `TestLongRestartBesideAHostileThirdResumesInTime` and `TestRestartedValidatorsCountInEachOthersStall`.
