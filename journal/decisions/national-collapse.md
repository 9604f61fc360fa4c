# Why the national burst collapsed

## Problem

[The shipped design](national-run.md#the-shipped-design) ordered half of the 65,000 transfers/s, then less and less, and its backlog never ended.
A second run of 105 s on 287 machines, with metrics and profiles, gave 26,400/s at 4 blocks a second, and 724,000 transfers without a result.
A validator's machine was 44% busy at the median, or 14 µs per transfer. With the time that the hosts took away, the machine that completes a round allows about 48,000/s.

There were two independent causes. Receipts, the limit of 2 MiB and the replay set, which we suspected, were none.

## Proofs of expiry

The client put a transfer that was about to expire [behind all others](overload-control.md#the-client-is-the-queue). Nodes keep 131,072 sealed keys, 2 to 4 s at this rate.
When the transfer was finally sent, its entry node had to rebuild the seal from a minute of blocks, and so had every other entry node, for every second of the backlog.

| option | verdict |
| --- | --- |
| Keep more seals | Not built. The backlog has no bound, and a proof still costs both sides more than a payment. |
| Send expiring transfers in their order | It collapsed before: the head of the backlog is then always about to expire. |
| Report `expired` without a proof for a transfer that was never sent | Not built. The client cannot know that its caller has not sent it before. |
| Refuse it as `overloaded`, with a `SendCount` of 0 | Chosen. A caller that has just signed it may sign again. One that submits it again gets the proof. |

Eight validators with a capacity of 10,000/s, offered 36,000/s for 33 s, one run each:

| | final after 140 s | cores per validator in the last minute | proofs of expiry in the client model |
| --- | ---: | ---: | ---: |
| before | 937,000 of 1,239,000 | 0.43 | 34,450 |
| after | all | 0.13 | 0 |

`math.Pow` in the search for a node with space took 16% of a client machine's time under overload. It is now `math.Exp2`.

## Parts that starved

The real validators forwarded each transfer 1.8 times, never cited 28% of the parts, fetched a tenth of the others, and checked half of the signatures only after the proposal.
Blocks had 55% of the payload window, although clients had a backlog. A trace of 200 simulated validators showed the same, down to empty blocks:

1. A disseminator built once two-thirds of its forwarders had sent. The other third, and whatever exceeded its limit, stayed held for four rounds.
2. So pools, which hold about six blocks, had nothing left to forward in the following rounds.
3. The limit on a part followed the median block, and fell with those rounds. More was cut off, and held.

The prototype had the same rules. Its machines were faster, and probably never built the backlog that starts this.

| now | before |
| --- | --- |
| A part is built after the next proposal, when all punctual forwards have arrived. | by a count of forwarders |
| A forwarder holds only what its disseminator's part contains, and forwards the rest after two rounds. | four rounds for all |
| A part has a quarter of the block limit, or the share that one disseminator has had in two rounds. | half of the median block, which a single entry node could never exceed |
| A part is checked a round earlier, and can be cited for three rounds. The leader's own needs receipts too. | two rounds |
| A joined payload checks only its unchecked parts. | all parts from the first unchecked one |
| A streaming pool holds three blocks more. | none |

We simulated 60 validators with costs near the real ones: 80 µs per KiB, a tenth more for a join, 2 to 5 times the cost per packet and unit, and a slow tail of one machine in twelve.
The load steps up fivefold, and an era has 40 rounds. Means of five seeds, in ms, for the first and the second 3 s:

| 60,000/s, near the processors' limit | p50 | p99 |
| --- | --- | --- |
| before | 930, 1,230 | 3,630, 3,320 |
| after | 1,020, 1,090 | 2,220, 2,170 |
| after, but proposals carry half as much themselves | 1,090, 1,130 | 2,400, 2,220 |
| after, but a part first needs receipts of 70% | 1,030, 1,150 | 2,150, 2,160 |
| after, with checks and execution on a thread that the loop preempts | 950, 1,190 | 2,050, 2,390 |
| after, but speculation starts at once, not a quarter of a round later | 1,030, 1,150 | 2,280, 2,200 |

At 50,000/s the p99 fell from 2.0 to 1.4 s. The simulator's pool has no limits, so it understates the old loss. The changes were not measured one by one: the first three only work together.

On real processes, with 20 validators on a core each of one machine, the AVX2 verifier and a sixfold step of the load for 14 s, one run each:

| offered | round trip between two sites | before: p50, p99, ms | after |
| --- | --- | --- | --- |
| 65,000/s | 40 ms | 640, 2,360 | 305, 700 |
| 65,000/s, with a bad leader and a narrow link | 60 ms | 510, 2,010 | 450, 1,150 |
| 110,000/s | none | 2,250, 6,820, at 84,000/s | 1,220, 2,500, at 99,000/s |

The host took up to 6% of the CPU time from the runs before, and 1% from those after.

We had guessed that long jobs on the loop delay the relays, and that the pause before speculation idles a quarter of a core. The last two rows say no.
Skipping the large proposals while the pipeline fills gained 0.35 s at 58,000/s and lost 0.15 s at 45,000/s, with up to twice the timeouts and demotions, so they stay.

## Five validators to a core

In the burst on slow machines, the median machine idled 18%, but the slowest quarter under 8%, and those complete the round. So scheduling has little to gain.
Simulated p99 of 100 validators at 13,000/s, in s, means of five seeds:

| a leader waits | all running | 12% down |
| --- | --- | --- |
| for a level and a margin (kept) | 1.6 | 2.8 |
| for a level only, once rounds are long | 1.7 | 2.8 |
| not beyond the quorum, once rounds are long | 2.2 | 2.6 |

The last row also demoted up to eight honest validators. A pause before speculation of an eighth or a twentieth of a round gave 1.6 and 1.7 s.

The pool model reproduces `overload` (20,060/s, accepted p99 3.25 s):

| change | ordered per second | accepted p99 | p99 in the burst |
| --- | ---: | ---: | ---: |
| none | 20,060 | 3.25 s | 1.34 s |
| saturated pools hold two waiting blocks, not three (kept) | 20,040 | 2.81 s | 1.39 s |
| blocks of 280 ms, not 333 | 19,410 | 2.69 s | 1.33 s |
| half of the headroom | 20,060 | 3.29 s | 1.34 s |

With 24 real validators and clients that retry, blocks stayed full with two waiting blocks, and resends fell by 40%.

On slow machines `overload` then had 15,300/s, an accepted p99 of 3.3 s, and no second under half of the peak. In `burst` their blocks had only 74% of the window, which is unexplained.
We guessed that a pool's capacity falls at an era's end and that clients refill it slowly. But 40 real validators with eras of 16 rounds filled 96% of their blocks' space,
94% with a capacity that does not fall, and 94% with clients that probe every 250 ms, at 2.6 times the resends. Neither change was kept.

## Links that are narrower than the chain

65,000 transfers/s are 42 Mbit/s before the code's redundancy. No protocol lets a validator on 20 Mbit/s check them, and slowing the chain to its pace would give any five validators a brake.
So it falls behind, refuses transfers, follows the certified blocks, and votes again once its link has twice the live rate.

It learned of its lag only through its own queue, though, and paused the broadcasts after 20 to 80 s. By then 280 peers had queued over a minute of parts for it, and four of five never returned in the run below.
Parts now go only to validators with a unit of the last eight rounds, and the others fetch what they need. After a simulated burst of 12 s, the link's queue was 0.5 s instead of 13.8 s.
The price: after a short burst the old validator worked off its queue and voted again after 21 s, where the new one served from certified blocks after 31 s and stayed there, since its lossy link failed the probe.

## Result

One run of 90 s on 286 machines of the same kind, with about 15% less CPU time per transfer from other changes, and without the last section's:

| | ordered in the burst | p50, p99 | without a result | machines busy | parts fetched |
| --- | ---: | --- | ---: | ---: | ---: |
| before | 26,400/s | 18.7 s, infinite | 724,000 | 51% | 10% |
| after | 49,300/s | 5.7 s, 11.3 s | 0 | 62% | 1% |

The target of 2 s needs 65,000/s. A quarter of these machines idled under 22%, and a twentieth under 6%, so that takes faster machines or a cheaper transfer. Four era changes also fell into the burst and its backlog.

## When the API is the limit

With two validators and 16 clients at twice their capacity, the rate fell from 50,000 to 20,000/s while the pools were empty. The API's CPU budget delays a stream's messages and refuses none, so no client learned of the overload.
Their windows grew to seconds of queued messages, each node then looked silent, and a quarter of the offered transfers were hedged. The copies arrived after their blocks had left the cache, and decoding those took half of the budget.

A message that has waited 100 ms for the budget now gets `overloaded`. On a core per validator, hedges fell from 132,000 to 244,000 in three runs to 6,000 and 10,000 in two, and every sent transfer became final.
The load generator could not keep its schedule on those cores, so the runs give no rate.
