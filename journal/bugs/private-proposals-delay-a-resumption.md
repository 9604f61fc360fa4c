# Private proposals on narrow uplinks delay a resumption beyond 10 s

**Found by** a simulator campaign: `bulrush-sim run --suite attacks --validators 300 --until-resumed --first 95000013 --count 1`.
It is not fixed: the [repair in one round](../decisions/merged-tips.md#one-round-for-the-repair) shortens one such turn, but this seed, 94000005 and 94000023 still exceed 10 s. It was not tried on real processes.

**Symptom.** The first block is final 6 rounds and 10.95 s after the heal. The limit is 10 s.
The scenario has 98 attackers, 94 uplinks of 2 MiB/s, five honest validators per core and no scheduled fault. The heal is at 0.45 s, so the wait includes most of the start-up.

**Cause.** One leader's forks make the next leaders request tip endorsements, and those leaders have narrow uplinks.

| virtual time | event |
| --- | --- |
| 3.9 s | After the start-up on shared cores, round 1 is proposed. That takes as long while the attackers are inactive. |
| 4.1 s | The leader of round 2 runs `private_proposals`: each target gets its own fork. |
| 4 to 8 s | The first three leaders of round 3 are honest and have 2 MiB/s. The first passes 34 MB of tip requests to its transport, which is 16 s of its uplink, and never proposes. The other two pass 5 MB each. |
| 8.2 to 9.1 s | Four backup leaders propose for round 3. The earliest is hostile and forks again. |
| 10.1 s, 11.1 s | Rounds 4 and 5 are proposed. |
| 11.4 s | Block 1 is final. |

With those 94 uplinks at 13 MiB/s, the seed resumes after 4.4 s. That is one run with another schedule.

**Not established.** How often this occurs, how long the delay can get, and whether it exceeds 10 s without a start-up.

**Test.** `TestLongKnownIssuePrivateProposalsDelayTheResumption` has 60 validators with uplinks of 82 KiB/s and no CPU costs.
It resumes after 5.3 s without attackers, and exceeds 10 s if a leader runs `private_proposals`.
The trigger is the same, but the bottleneck may differ: it has 2.9 MB of unit responses and only 0.3 MB of tip requests.
With the same scaling of the bandwidth, 100 validators take 8.9 s with attackers and 1.6 s without, and 40 exceed the limit in both cases.

**Two parts are fixed.** A print of each second's traffic by kind, uplink queues and rounds showed them.

| cause | fix and test | effect |
| --- | --- | --- |
| Each timeout repeated a validator's units to 16 collectors, and a collector's tip request to every peer, behind the copies that were still queued. One uplink got nearly three times its capacity. | A repeat is omitted while that peer has as many unsent bytes. `TestRepeatedUnitsDoNotAccumulateOnANarrowUplink` | Of 20 schedules of the test above, 2 exceed 20 s instead of 7. |
| In a flood of payload requests, the empty responses and refusals took twice the CPU time of the requests. | A node sends at most 32 a second. `TestRequestsForUnknownPayloadsGetFewResponses` | At 300 validators, seed 930087 takes 7.1 s instead of 15.0, and 94000023 takes 8.8 s instead of 11.3; one schedule each. |

During such a flood an honest request for a missing payload now waits for its timeout. Flooders can turn to requests that have a real response, at the rates of the [flood guard](../decisions/packet-floods.md).

**What remains.** Seed 94000005 still takes over 18 s. After a private proposal each validator has a body of its own, so the next bundle grows with the square of the validator count: 160 KB at 100, and 660 KB at 300.
It takes 1 to 2 s on those uplinks, a bare quorum needs two broadcasts a round, and every third leader repeats the attack. These changes to the timers did not help, and were not committed:

| mean seconds to resume | 60 validators as above, 20 schedules | 100 with 2 MiB/s and shared cores, 12 schedules |
| --- | ---: | ---: |
| none | 13.8 | 7.8 |
| A collector waits for another's broadcast whose first shard has arrived | 12.9 | |
| No witness step in a repair round | 14.6 | |
| No sharing of units in a repair round | 13.8 | |
| Sharing as soon as the tips are endorsed | | 7.5 |
| Repair rounds do not raise the timeout | | 7.6 |
