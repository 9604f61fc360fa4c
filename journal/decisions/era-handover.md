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

## Staggered disk work

The block times of real runs showed that the gap was not all: rounds 2 and 3 of an era took two to three times as long as others, and its first block often needed a second summit level.
Every validator rotated its log (three syncs) before its first unit, and saved the checkpoint (four syncs) right after it. With 180 processes on 32 cores,
transfers near an era change were 6% of all, and 59 and 80% of the slowest hundredth in two runs.

| change | effect |
| --- | --- |
| Every validator supersedes its log, and compacts it in one of six later rounds | One sync without metadata precedes the first unit. The log grows by those rounds only, which answers the earlier objection that it would double. |
| The checkpoint is saved in one of those six rounds too | A sixth of the validators do each step in a round, after their confirmation, so no quorum waits. |
| The batch file shrinks only after eight short eras, and grows by a random step | Eras of 16 to 256 rounds had halved and regrown it, in the same round on every validator. A sync into a hole takes 2.2 to 3.3 ms, and one in place 1.1 to 1.7. |

The three were measured together, alternately. The table has the mean time before the blocks of rounds 1, 2 and 3, and then p50 and p99, in ms:

| run | before | after |
| --- | --- | --- |
| 30 processes on 4 busy cores, `min_round=40ms`, 12 restarts in 30 s, seed 1 | 151, 64, 48; 124, 356 | 152, 53, 47; 122, 287 |
| seed 2 | 149, 55, 47; 115, 236 | 143, 47, 44; 100, 195 |
| `fork-bomb` with 100 forks a round, 120 processes on 32 cores, 35 s, `avx2`, rounds of 30 ms | 105, 67, 37; 75, 186 | 105, 33, 29; 75, 163 and 108, 36, 33; 78, 180 |
| the same while the host withheld a fifth to a third of the CPU time | 344, 172, 138; 420, 1,263 and 203, 169, 104; 226, 805 | 138, 67, 49; 150, 1,565 |

In the undisturbed runs, the p99 of the transfers near an era change fell from 296 ms to 182 and 223, which is that of the transfers near a failed turn.

On the testbed the change was not measured alone. With the other changes of that build, 70 s of `fork-bomb` on one slow set went from a p50 of 371 and a p99 of 932 ms to 279 and 838; a second set gave 223 and 594.
That run had 23 era changes in about 920 rounds, so an eighth of the transfers met the gap. Even its quietest seconds had a p99 of 1.3 to 1.6 times their median.
Validators fetched units about once in 250 rounds in an earlier run, so missed proposals are not the cause of that spread. We did not find what is.

## Not built

Two rounds without a block remain, because the last block needs its votes, its summit and its certificate before the next era has a unit.

| option | why not |
| --- | --- |
| Sign the last confirmation of one era and the first of the next together | It saves one round. But a node would run two cores and log two eras, until a certificate that hostile validators can delay. |
| Let a summit proof be the checkpoint | It saves the same round. But above 33% two instances of an era would bound Byzantine weight, and no longer equivocating weight. |
| Grant a lease within an era | The new process cannot know the last unit of the old one. |
| Longer eras | A restart ends them anyway, and a returning validator replays and fetches more units. |
| Blocks in the two closing rounds, which the next era takes over | They become final no earlier than that era's first block. If the old era finalized them, its last block would no longer be the certified one. |
| Fewer early ends | With a restart every 4 s, halving their number takes a wait of 8 s, and a validator must vote again within 10. |
| Closing rounds without `min_round` | It gains only where rounds wait for that limit, and the testbed's do not. |

## Wrong guess

We took slow rounds for the rest of the tail. But the p99 of most single seconds was already twice the median, also in seconds without a slow round. About a third of the slowest transfers are specific to their entry node.
