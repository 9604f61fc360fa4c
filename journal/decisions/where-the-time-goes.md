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
