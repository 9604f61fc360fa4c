# The change of an era

## Problem

Two eras' blocks were five rounds apart: three proposals without a block, the checkpoint's disk writes, and round 0. On the testbed the last of those steps took 150 to 270 ms,
and half of the slowest rounds were era changes. Each restart ends an era early, so a shortened `fork-bomb` has one every three seconds.

A validator made eight syncs in that step, four of them with metadata, and one flushed the whole era's blocks. The first leader then verified four rounds' transfers at once.

## Changes

| change | what leaves the path |
| --- | --- |
| A proposal of round 1 needs no units of round 0 (V2). They are signed only if the first leader fails. | One collection and one sync |
| Validators forward to the next era's first leader with their last confirmation, and to nobody in the two rounds before. | The verification of the backlog, and two rounds of useless forwards |
| The store syncs when it has the last block, and saves the checkpoint after round 1. The log has the checkpoint in between. | Four syncs |
| The first leader appends a batch that supersedes its log, instead of rotating it. | Two syncs with metadata, for the one validator that all wait for |
| Round 1 has the hedge, and the last bundles rank its leaders. | A full timeout after a failed first leader |

The safety argument is unchanged: no unit of an era is signed before its checkpoint, and V2 only paces the rounds.

| measure | before | first three changes, with the hedge |
| --- | --- | --- |
| Simulator, `steady --era-rounds 32 --duration 8s`, 60 validators, two seeds, without the third change: p99 and gap | 255, 255 ms; 175, 173 ms | 235, 220 ms; 153, 141 ms |
| 25 processes on 5 cores, eras of 128 rounds, 30 s, one run each, without the third change: from the checkpoint to the first proposal | 36 ms | 13 ms |
| the same runs: p50 and p99 | 75, 154 ms | 67, 128 ms |
| Testbed, `fork-bomb`, 60 s, one run each: p50 and p99 | 178, 474 ms | 176, 428 ms |
| the same runs: from the checkpoint to the first proposal | 150 ms or more | 12 to 62 ms |

The last pair of builds differs in other commits too. The rotation at the first leader was most of those 62 ms, which led to the fourth change. Its gain was not measured alone.

## Not built

Two rounds without a block remain, because the last block needs its votes, its summit and its certificate before the next era has a unit.

| option | why not |
| --- | --- |
| Sign the last confirmation of one era and the first of the next together | It saves one round. But a node would run two cores and log two eras, until a certificate that hostile validators can delay. |
| Let a summit proof be the checkpoint | It saves the same round. But above 33% two instances of an era would bound Byzantine weight, and no longer equivocating weight. |
| Grant a lease within an era | The new process cannot know the last unit of the old one. |
| Longer eras | A restart ends them anyway, and a returning validator replays and fetches more units. |
| Every validator supersedes its log | It doubles the log on every disk, for about 10 ms of one round. |

## Wrong guess

We took slow rounds for the rest of the tail. But the p99 of most single seconds was already twice the median, also in seconds without a slow round. About a third of the slowest transfers are specific to their entry node.
