# Stalled leaders, and the other waits of a round

## Problem

The p99 of `fork-bomb` was 2.2 to 2.9 times its median. We had two [timelines](where-the-time-goes.md) of 25 s from slow machines, and sorted their slowest 2% of the transfers:

| the transfer met | share |
| --- | ---: |
| an era change: 190 ms without a block, and then five rounds that took up to half as long again | about half |
| a slow or failed leader | a third |
| only a lagging entry node | a sixth |

In the slow rounds, 228 validators had confirmed as early as ever. The next leader was the one that had stalled, for 60 to 150 ms, and in half of the cases since the round before.
On its machine, the host's stalls were a third of that time.

| honest first leader | rounds | mean, ms | above 125 ms |
| --- | ---: | ---: | ---: |
| on time in the last bundle | 614 | 64 | 8 |
| missing from it | 49 | 103 | 12 |

The order ignored that bundle, so that validators with different proposals would agree. And with one processor, the step that enters a round includes its sync,
so the next leader waited behind its four neighbours before the loop could raise its priority.

## Changes

Simulated figures are from 90 validators, two to a core, with packets and syncs dear enough for rounds of 55 ms, and the stalls of the scenario `uneven`.
They are means of the slowest 3% of the transfers over four to eight seeds, in ms, and vary by about 4%.

| change | simulated effect |
| --- | --- |
| A first leader that is missing from the last bundle goes to the end, if the second is in it. This replaces the rule about two of four older bundles. | 404 to 390, with the next row |
| Candidates for the next two rounds run at nice -10. | The simulator has no preemption, so it shows little of this. |
| After a miss in any of four bundles, a validator also forwards to the next round's leader. | 390 to 374, and 381 in the final form |
| An era's staggered disk work falls in rounds 4 to 15, instead of 2 to 7. | Not modelled. It had added 5 ms of syncs to each of those rounds. |
| A sudden payload may have 96 KiB instead of 160. | `slow-leaders-worst` at 60 validators: 762 to 620, with the rows above |
| A first leader shares its units 0.27 timeouts and a round trip after a third has arrived. | the same: 620 to 554 |

On fast machines of the testbed, one run of 110 s on each of two sets, with all but the last row and a single level of priority:

| build | `fork-bomb` p50 | p99 | round p99 in 25 s |
| --- | --- | --- | --- |
| before | 138, 136 | 386, 395 | 111, 100 |
| after | 135, 136 | 283, 293 | 79, 95 |

A third set gave the earlier build 317, so the gain may be well below that quarter. One of each pair of runs failed the checker, because validators behind slow links did not vote.

`slow-leaders-worst` had a p99 of 0.68 s on such machines, in one run. It was not repeated on the slow ones that gave 1.66 s.

## Settings that stay

| change | result |
| --- | --- |
| A hedge after 1.2 estimates instead of 1.5 | On those two sets the p99 was 276 and 253, with as many backup rounds as before. But `min_timeout` held it at two estimates there. Simulated with rounds of 55 ms, one series gave 381 to 360 and another 364 to 387, with 34 instead of 25 honest leaders demoted. Against `stealthy_leader` it demoted 16 instead of 9. |
| The same in `worldwide`, at 64 validators | 1,851 to 1,763. It gives a leader less time to fetch a withheld proposal, which [has demoted honest ones](distance.md#the-hedge). |
| 0.35 estimates for a margin of units, or 0.9 for a summit level | 364 to 378 and 387, although one block in twenty loses a round for a level on the testbed |
| A forward of two shares instead of 1.25, switched every 4 s in one run of `overload` | 24,900 and 27,100/s against 25,700, 29,900 and 23,400. Blocks were about 90% full with either. |

## What stands in the way

On the fast machines, the slowest 1% now wait 164 to 181 ms for their proposal and only as long as others for their proof. That is the gap of an era change, or a lagging entry node.
Each restart ends an era, and its last block needs two more rounds, so only [overlapping eras](era-handover.md#not-built) would remove the first.

`worldwide` gains little: a simulated p99 of 1.88 s instead of 2.02 at 64 validators, and the same median. A failed turn or an era change adds about 0.55 s there, and the tail is where two of them meet.

## What hostile validators gain

A hostile proposer can omit its honest successor if the second leader is an accomplice. With a hostile share f, that gives them f / (1 - f + f²) of the turns.
The replaced rule needed two hostile bundles of four. These shares are calculated:

| hostile weight | turns before | now |
| --- | ---: | ---: |
| 13.3% | 14.5% | 15.1% |
| a third | 48% | 43% |

A bad turn is scored however it was obtained. The skipped leader goes to the end and not to the second rank, because a block may not complain of a rank behind its proposer's:
under the replaced rule, a promoted leader could fail without strikes.

Validators that confirm different proposals can now disagree on the first leader. After one hedge the second has the units of both sides.

## Options not taken

| option | reason |
| --- | --- |
| The proposer prefers the successor whose unit came first | Attackers on fast machines would nearly double their turns. |
| The omitted leader keeps its rank, and the backup collects from the start | It gives attackers no turn only if validators hold the backup's proposal until the hedge, so such a round would take 1.5 estimates instead of 1. |
| A backup that always collects | One more packet from every validator [cost 7% of each round](round-latency.md). |
| A backup that proposes much sooner | Two proposals within about 15 ms split the confirmations, which costs two rounds. Honest rounds are three times as frequent at 1.7 estimates as at 2.3. |
| A shorter collection of the backup, 0.15 estimates | 381 to 387 |
| In the burst, stop at 201 units instead of a one-level summit | The 201st confirmed after 147 ms and the 232nd after 225. But that validator's machine had about 8% of idle time, against 4%. Rounds would gain at most that difference, and 14 machines would fall behind for good. |

## Wrong guesses

- We gave upcoming leaders the leader's own priority. In a simulated repair of a forked proposal, 9 of 30 seeds then stalled, against none before, because the collector shared its core with them. Two levels gave none again.
- We took the burst's idle time and its rounds without a block for a third of the capacity. Its ordinary rounds already ordered 15,000/s. The rounds without a block are era ends, in which machines execute the earlier blocks.
  The losses are failed turns, of 770 ms each, and blocks that vary from 1,800 to 5,500 transfers, which together are about a tenth.
