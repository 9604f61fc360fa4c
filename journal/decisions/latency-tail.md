# The tail of the latency

## Problem

In 75 s of `fork-bomb` on the testbed, the p50 was 284 ms and the p99 672, with a median round of 62. Traces of every validator showed:

| cause | evidence |
| --- | --- |
| A failed turn adds a timeout, 150 ms, to every transfer in flight. | Ten bad leaders failed over a dozen turns. |
| Early era ends lost verdicts. | Four of those turns were in the last four rounds of an era, and got no strikes. |
| Some machines are overloaded. | Ten of 60 had 73% of the steps above 60 ms. Leaders that had missed two of four bundles had 8% of the honest turns, but 18 of the 41 above 130 ms. |
| An era change leaves a gap of five rounds between two blocks. | Restarts caused 15 changes in 50 s. |
| A validator without credits waited for round 256. | It voted up to 21 s after its start. The first 5 s went to connections and the start-up query. |

## Changes

Simulated figures are p99 latencies in ms from `bulrush-sim latency --scenario fork-bomb --duration 16s`, at 60 validators and seeds 1 to 4. The p50 stays at 110 to 115.

| change | effect |
| --- | --- |
| None | 255, 290, 270, 290 |
| Hedge: the backup gets the units after 1.5 estimates, and at once after an unconfirmable proposal | 240, 290, 230, 250. The backup proposes after two estimates instead of three. |
| All changes, on a later base that gives 255, 285, 260, 285 | 220, 265, 225, 245 |
| An unsteady first leader yields to the second | The simulator has no overloaded machines, so only the traces above support it. |
| An early era end is the proposer's choice, and waits for five reports of a failed turn | A scripted test shows the suspension. The gain was not measured alone. |
| A verdict needs four complaints | By calculation, 13% of the weight frames a turn with four reporters in 0.03% of the cases instead of 8%. |
| Nine more credits apply from round 64, and a first start spends none | The wait for the era's end is at most 64 rounds, and 12 for verdicts, for twelve restarts. |

`framing_leader` and `staggered_leader` get no honest leader demoted at 45 validators, as before. With `stuffing_leader` and `bare_quorum_leader` added, one of two seeds demotes one, as before.
The p99 of their first 10 s changes by -5 to +90 ms.

## Options not taken

| option | reason |
| --- | --- |
| A shorter timeout | It also sets the limits for complaints, sharing and turns, and each expiry shrinks the pools' window. A hedge that the first leader wins has none of those effects. |
| Complaints about the previous era | They need its schedule and the open counts in the checkpoint. Waiting a few rounds needs no state. |
| Yielding after one missed bundle | One hostile leader could then pass over the first leaders of four rounds, for few further slow turns avoided. |
| No round 0 | It would save about 50 ms of an era change, but the ranking and rule V2 depend on its units. |
| Saving the checkpoint after round 0 | About 20 ms, for a new order of the durable writes. |
| Requesting the lease before the era's units arrive | A validator already does. |

So an era change cost what it did, and was the largest single delay until [the handover](era-handover.md).

## Wrong guesses

- The first hedge ignored the distance. With rounds of 75 ms and round trips of 52, a successor that `stealthy_leader` had excluded needed 2.6 estimates, and an honest leader was demoted. The hedge now waits one more round trip, so distant networks gain little from it.
- We first let any request end an era at round 96, without a credit. `lease_flood` then held the p99 at 210 instead of 160 to 165 for good. With the limit, still at round 96, it is 205 to 210 for 40 s and then 155 to 160.
  The chain cannot tell a hostile request from a restart, so no rule serves unlimited restarts quickly and also makes a flood free.
- A leader that yields is never scored. An attacker with `erratic_confirmations` therefore kept its standing, and failed round 1 of an era, which has no bundles. The last bundles of an era now count in the next.

## An earlier hedge

Below rounds of 60 ms, `min_timeout` holds the hedge at 90 ms. We tried 1.5 estimates without that floor. Mean p99 in ms of 8 simulated seeds of 8 s, with 13% attackers:

| attackers, validators | hedge at 90 ms | at 1.5 estimates | demoted honest / hostile, before and after |
| --- | ---: | ---: | --- |
| `bad_leader,withhold_relay`, 120 | 375 | 332; 310 at 1.25 estimates | 0 / 60, 2 / 62 |
| `splitting_leader`, 60 | 275 | 242 | 0 / 62, 0 / 62 |
| `framing_leader,stuffing_leader`, 60 | 611 | 582 | 6 / 54, 4 / 51 |
| `stealthy_leader,withhold_relay`, 60 | 293 | 319 | 1 / 0, 13 / 25 |

It is not shipped. A leader that proposes just under the limit for complaints then competes with its backup, and honest leaders are demoted.
That limit would have to fall too, and so depend on the jitter of fast networks. Rounds above 60 ms gain nothing.

## Oversized proposals

On slow machines one stuffed proposal of 678 KB cost a round of 464 ms, and a tenth of the slowest transfers. Nobody confirms it, but its shards competed with the backup leader.
Relays now drop a first leader's proposal that exceeds the payload limit by more than a usual bundle. The gain was not measured on the testbed.
A leader can still fill that allowance, about 310 KB at 300 validators, and the limit needs five blocks of the era.
