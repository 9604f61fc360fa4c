# Where the time goes

## Question for many machines

In which phases of a round does a transfer wait at full size, what do the machines do meanwhile, and why are the last ones last?
One machine has neither the tunnels nor the spread between hosts. Two sets of the testbed's 63 machines run `fork-bomb` and `burst`, because sets differ.

## Method

Every validator recorded its [timeline](../../docs/testing.md#run-a-scenario) for 25 s, on clocks that were aligned over UDP to within 5 ms. A machine has finished a phase once its last steady, honest validator has.
`perf record -a -g -e cpu-clock -F 251 -k realtime` sampled each machine. A sample counts as sending or disk by its process and kernel stack, and an idle one by what the machine's validators had done by then.
Time without samples was taken by the hypervisor; `/proc/stat` agrees to within 4 points. The machines are the slower kind (Zen 4 with IFMA, 2 ms round trip). The recording costs about 2% of a core.

## The limit

| counted on these machines | `fork-bomb` | `burst` |
| --- | --- | --- |
| One round: three hops of 1.2 ms; 4 ms for a machine to take in five proposals and 3 to check their units; two syncs of 1.2; the collector reads 219 messages at 80 µs | 31 ms | 31 ms |
| One transfer on a machine with five validators: signatures 16 µs, 80 bytes each at 21 ms/MB 8, execution 5, hashes and log 4; and 12% for the hypervisor | hidden by waiting | 38 µs, so 26,000/s |
| A round at the offered rate | 31 ms | 31 / (1 - 15,000 x 38 µs) = 72 ms |
| A transfer waits half a round for its proposal, and two for a proof. The slowest waits a whole one. Add two round trips. | 82 and 97 ms | 184 and 220 ms |

## Before

The commit "Record a timeline of a node's stages and milestones on request". `fork-bomb` ran for 110 s and `burst` for 90 s, on each set. A range covers both sets, and for `fork-bomb` two periods of each.

| | `fork-bomb`, 3,000/s | `burst`, 15,000/s |
| --- | --- | --- |
| **Total**, and times the limit | | |
| Typical transfer | 209 to 215 ms, 2.6 | 2.5 to 3.0 s, 15 |
| p99 | 500 to 547 ms, 5.4 | 5.2 to 6.6 s, 27 |
| Median round | 57 to 63 ms, 1.9 | 238 to 249 ms, 3.4 |
| Ordered | all | 12,800 to 13,200/s, half of the limit |
| **Phases**, ms after the broadcast: half of the machines / 90% / the last | | |
| The proposal is decoded | 23 / 50 / 140 to 2,400 | 77 / 290 to 340 / 2,600 to 3,700 |
| The confirmation is synced and sent | 32 / 70 to 86 / 165 to 240 | 129 / 410 to 470 / 1,400 to 1,600 |
| Signatures are checked, and the block is executed | 47 / 87 to 103 / 180 to 260 | 213 / 630 to 700 / 1,700 to 1,900 |
| The block is durably final | 160 / 210 to 245 / 410 to 5,300 | 750 / 1,200 to 1,500 / 6,400 to 8,300 |
| The 201st validator confirms, and the next leader broadcasts | 35 and 60 | 152 and 255 |
| **A transfer**, ms: until its proposal + its first proof + the checked result | | |
| Typical | 74 + 127 + 14 | 1,800 to 2,400 + 560 + 90 |
| Slowest 1% | 175 to 330 + 235 to 380 + 25 to 38 | 4,900 + 630 + 130 to 200 |
| **Machines**, until 90% have confirmed | | |
| Computing: honest validators, and the rest | 39%, 6% | 50%, 6% |
| Sending and receiving, with the tunnel | 12% | 12.5% |
| Disk: in the kernel, and waiting | 4%, 0.3% | 4%, 0.1% |
| Taken by the hypervisor | 9% | 12% |
| Waiting for the proposal | 5% | 1.5% |
| Waiting, after their own confirmations, for the other machines and the next leader | 24% | 12 to 15% |
| **Why the last tenth was last** | | |
| One of the 11 machines with the least idle time | 53 to 63% | 66 to 74% |
| More work: it has this round's leader or the next | 14 to 18% | 6 to 7% |
| Waiting for shards | 12 to 18% | 11 to 15% |
| None of these | 10 to 13% | 10 to 12% |

The last machines wait for under 1% of their time, and lose 18 to 23% to the hypervisor. About half of the eight that are most often last share their core with a faulty validator, mostly a bad leader.
It accepts the fork bombers' floods, which doubles the tunnel's work. That is part of the attack, so it stays. A validator that lags by seconds skips confirmations, so a later phase can have an earlier last machine.

## What follows from it

- **In the burst the machines are busy,** so each needs less to do. Waiting for only 201 confirmations would gain at most 5%, because the machine at the 84th percentile has 4% of idle time.
- **In `fork-bomb` they wait for one machine.** The collector takes 25 of a round's 60 ms. In most of the slowest rounds, 201 validators had confirmed by 45 ms and the next proposal came at 135 or later.
- The slowest transfers have two causes, and each led in some periods: they miss two proposals, or their proof takes four to six rounds.

We had expected the disk to matter, since a sync lasts 8 ms. It is the other four validators that run meanwhile.

## Question for the changes

What does each change that follows from this table gain at full size? Six sets run the candidates, each beside its parent on the same machines.
Four further sets push the result to its limits, with the scenarios of overload, floods, partitions and long absences.
The last runs use six sets: three compare the result with 2bb55a1, and three run the other scenarios. `national`, `thousand` and `worldwide` share their machines, and a seventh set runs an hour's soak.
We predict a p99 near 0.3 s in `national`, 2 to 4 s in its burst, and 1.5 s in `thousand`, if the machines are of the faster kind.

## After

The commit "Record the peak rate in longer runs and in saturation", with the same method and durations, one run each. **These machines are the faster kind** (Zen 5), so the two tables do not show the changes' gain,
and the ratios to the slower machines' limit are too low. The burst's run is invalid, since five fork bombers sent under 95% of their schedule.

| | `fork-bomb`, 3,000/s | `burst`, 15,000/s |
| --- | --- | --- |
| **Total**, and times the limit | | |
| Typical transfer | 168 ms, 2.0 | 440 ms, 2.4 |
| p99 | 362 ms, 3.7 | 1.5 s, 6.9 |
| Median round | 50 ms, 1.6 | 114 ms, 1.6 |
| **Phases**, ms after the broadcast: half of the machines / 90% / the last | | |
| The proposal is decoded | 19 / 44 / 450 to 600 | 44 / 119 / 620 |
| The confirmation is synced and sent | 26 / 62 / 180 | 61 / 180 / 510 |
| Signatures are checked, and the block is executed | 40 / 78 / 195 | 91 / 250 / 640 |
| The block is durably final | 130 / 193 / 2,300 to 2,600 | 303 / 505 / 1,800 |
| The 201st validator confirms, and the next leader broadcasts | 29 and 49 | 68 and 114 |
| **A transfer**, ms: until its proposal + its first proof + the checked result | | |
| Typical | 55 + 99 + 10 | 158 + 261 + 26 |
| Slowest 1% | 185 + 140 + 19 to 54 | 1,380 + 360 + 48 |
| **Machines**, until 90% have confirmed | | |
| Computing: honest validators, and the rest | 38%, 7% | 46%, 6% |
| Sending and receiving | 10.5% | 11% |
| Disk: in the kernel, and waiting | 5%, 0.4% | 4%, 0.2% |
| Taken by the hypervisor | 8% | 10% |
| Waiting for the proposal, and for the others | 5%, 27% | 3%, 19% |
| **Why the last tenth was last** | | |
| One of the 11 machines with the least idle time | 61% | 70% |
| It has this round's leader or the next | 15% | 9% |
| Waiting for shards | 12% | 10% |

Pairs on the same fast machines, one shortened run each, give the gains. A machine's speed changes by a tenth and more between runs, so each is uncertain.

| change | before | after |
| --- | --- | --- |
| [Stalled leaders](stalled-leaders.md): p99 of `fork-bomb` on two sets, ms | 386, 395 | 283, 293 |
| [One spare shard](shard-repair.md): p50 and p99 of `burst`, ms | 270, 669 | 240, 566 |

## What stands in the way

- **The collector** takes 20 of 50 ms, against the 17.5 ms that the limit allows for reading 219 messages. [Aggregators](aggregation.md) pay only from 432 validators on.
- **The slowest 1% now mostly miss proposals:** 1.5 instead of 0.6. We infer that their entry nodes are on the machines without idle time, which lag by hundreds of ms. Clients do not yet avoid such nodes before a hedge.
- **The burst has little reserve.** A tenth of the machines have under 6% of idle time. With seed 3 the p99 per second mostly stayed under 1.3 s for 75 s, and then a backlog raised it to 3.4 s; we did not trace why.
  After the loss of 8 machines it ordered 11,700/s, presumably because a quorum then needs the slowest ones. A cut in [user time](user-time.md) by a third was tried, and gave 6%.
- **Predictions.** `national` had 0.35 s and `thousand` 1.3 s, as predicted. The national burst had 9 s instead of 2 to 4, because it orders only 58,800/s while validators use 0.4 of their cores.
- **Simulated attacks.** The seeds 910044, 910076 and 910095 resumed late. The build before these changes fails only the second, and was not run on the other 97, so a regression is possible.
- A run of `partition` with real routes was invalid: the faults took 4 to 10 s to reach all machines, so the checker also saw a minority finalize. No transfer was lost, and the emulated run was clean.

## Resources

Per honest validator, with IFMA, without the kernel's tunnel. The disk figures are those of [the earlier runs](network-results.md#the-measurements-behind-the-hardware-table).

| load | cores, mean and highest | sent Mbit/s, mean and highest | peak MiB |
| --- | --- | --- | ---: |
| `fork-bomb` | 0.08, 0.13 | 11, 14 | 182 |
| `burst`, at 15,000/s | 0.10, 0.14 | 17, 32 | 235 |
| `national`, at 57,600/s | 0.40 | 69 | 752 |
