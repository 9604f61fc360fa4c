# Alternatives to the round design

## Problem

Three decisions rested on argument alone ([round-modes.md](round-modes.md), [dissemination.md](dissemination.md)). We built the other side of each
behind a key in `[consensus]`, with simulator tests, and measured both sides. Commit `e51131f` removes them again.

| shipped | alternative | key | commit |
| --- | --- | --- | --- |
| One step per round | Confirmations go to the proposer, which broadcasts them. Witnesses go to the next leader. | `witness_step` | `efddc45` |
| Reed-Solomon shards | The whole proposal goes to √n inner nodes, which forward it. A leaf that misses it fetches. | `relay_tree` | `eb9870f` |
| Ranked leaders | Only the first rank proposes a block. After a timeout, a backup relay broadcasts the bundle alone. | `single_leader` | `d297b5e` |

All numbers are of `234ef08` plus these changes; the trace and the 95% runs below also had four later catch-up and storage commits. The commits were rebased afterwards, over changes to the shard format and to recovery, and tested but not measured again.

## Simulator

Commit `46a6379` has the measurement: `go test ./internal/sim -v -run 'Compare/^300$/hostile/witness_step/0' -compare 10s`, where 0 is the seed.
It uses the shipped timing, 300 KB/s of entries, 13 MB/s uplinks and one-way delays of 4 to 24 ms. Computation takes no time, so a message costs only its bytes.
Latency ends when the entry node executes the entry. The hostile mix has 40 of every 300 validators: half fork bombers, a quarter bad leaders that withhold as relays,
and a quarter stopped or slow for a time.

Times are virtual milliseconds, as the median (worst) over seeds. Traffic is what one validator sends in a second. Without a failed leader, `single_leader` equals the shipped design.

| validators | mix | design | seeds | p50 | p99 | longest gap | blocks/s | messages | KB |
| ---: | --- | --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| 30 | honest | shipped | 10 | 233 (236) | 325 (328) | 104 (111) | 15.1 | 137 | 666 |
| 30 | honest | `witness_step` | 10 | 258 (259) | 410 (421) | 162 (170) | 8.3 | 92 | 624 |
| 30 | honest | `relay_tree` | 10 | 268 (272) | 398 (411) | 123 (135) | 13.8 | 46 | 384 |
| 30 | hostile | shipped | 10 | 243 (246) | 434 (582) | 188 (285) | 14.0 | 117 | 606 |
| 30 | hostile | `witness_step` | 10 | 266 (270) | 513 (865) | 294 (932) | 7.8 | 81 | 570 |
| 30 | hostile | `relay_tree` | 10 | 339 (393) | 729 (875) | 332 (598) | 11.2 | 39 | 368 |
| 30 | hostile | `single_leader` | 10 | 244 (246) | 446 (708) | 230 (445) | 13.1 | 113 | 602 |
| 100 | honest | shipped | 5 | 285 (288) | 415 (443) | 162 (171) | 12.8 | 121 | 876 |
| 100 | honest | `witness_step` | 5 | 324 (328) | 521 (526) | 238 (247) | 6.5 | 115 | 874 |
| 100 | honest | `relay_tree` | 5 | 434 (435) | 651 (673) | 224 (231) | 9.7 | 32 | 446 |
| 100 | hostile | shipped | 5 | 292 (304) | 651 (792) | 254 (355) | 11.3 | 103 | 769 |
| 100 | hostile | `witness_step` | 5 | 347 (379) | 867 (1,631) | 621 (960) | 5.7 | 101 | 749 |
| 100 | hostile | `relay_tree` | 5 | 597 (656) | 1,263 (1,440) | 487 (621) | 6.3 | 30 | 385 |
| 100 | hostile | `single_leader` | 5 | 303 (310) | 666 (782) | 277 (392) | 9.9 | 101 | 755 |
| 300 | honest | shipped | 3 | 699 (711) | 951 (963) | 306 (311) | 6.5 | 60 | 998 |
| 300 | honest | `witness_step` | 3 | 590 (597) | 801 (851) | 305 (305) | 3.6 | 65 | 969 |
| 300 | honest | `relay_tree` | 3 | 1,131 (1,137) | 1,852 (1,914) | 364 (372) | 3.1 | 11 | 428 |
| 300 | hostile | shipped | 6 | 570 (625) | 1,400 (1,779) | 540 (747) | 5.8 | 65 | 851 |
| 300 | hostile | `witness_step` | 6 | 616 (650) | 1,074 (1,626) | 517 (1,140) | 3.3 | 67 | 830 |
| 300 | hostile | `relay_tree` | 3 | 1,768 (1,913) | 4,517 (7,484) | 1,041 (1,108) | 2.3 | 25 | 373 |
| 300 | hostile | `single_leader` | 3 | 586 (604) | 1,703 (1,738) | 746 (913) | 5.2 | 66 | 875 |

## Real processes

`bulrush-testbed run scenarios/NAME.yaml --validators 30 --rate 3000 --duration 20s --seed N --set consensus.KEY=true`, with seeds 1 to 3 and the designs in alternation.
Validators, attackers and clients shared 4 cores of a 32-core AMD EPYC (Zen 5) VM whose other cores were busy, over loopback. Every transfer was final and the checker
found no violation in any run. Times are milliseconds for each seed; cores and sent Mbit/s are means per validator.

| scenario | design | p50 | p99 | longest gap | blocks/s | cores | Mbit/s |
| --- | --- | --- | --- | --- | ---: | ---: | ---: |
| `steady` | shipped | 193, 202, 228 | 497, 387, 420 | 259, 271, 245 | 22.8 | 0.086 | 3.8 |
| `steady` | `witness_step` | 174, 202, 208 | 273, 311, 345 | 229, 229, 266 | 13.3 | 0.085 | 4.5 |
| `steady` | `relay_tree` | 162, 175, 176 | 291, 363, 343 | 190, 207, 246 | 26.3 | 0.086 | 2.8 |
| `steady` | `single_leader` | 182, 180, 212 | 385, 429, 427 | 206, 334, 313 | 24.1 | 0.089 | 3.7 |
| `fork-bomb` | shipped | 187, 173, 186 | 424, 524, 589 | 210, 227, 316 | 24.3 | 0.090 | 3.7 |
| `fork-bomb` | `witness_step` | 174, 221, 198 | 587, 599, 411 | 341, 394, 321 | 13.1 | 0.085 | 4.6 |
| `fork-bomb` | `relay_tree` | 177, 209, 162 | 479, 762, 464 | 269, 368, 194 | 24.7 | 0.086 | 3.1 |
| `fork-bomb` | `single_leader` | 232, 250, 187 | 592, 736, 645 | 341, 324, 317 | 19.2 | 0.088 | 4.0 |

The two `steady` rows for shipped and `single_leader` run practically the same code, so they show the noise: about 10% in the p50.

At this pace most proposals are small enough to be sent directly: only 15 to 23% took the tree. With `--set consensus.min_round=75ms`, 94 to 97% did:

| scenario | design | p50 | p99 | longest gap | blocks/s | cores | Mbit/s |
| --- | --- | --- | --- | --- | ---: | ---: | ---: |
| `steady` | shipped | 314, 315, 323 | 490, 424, 403 | 169, 153, 183 | 12.3 | 0.069 | 4.0 |
| `steady` | `relay_tree` | 300, 308, 318 | 412, 435, 406 | 319, 338, 186 | 12.4 | 0.062 | 2.3 |
| `fork-bomb` | shipped | 353, 323, 358 | 862, 618, 696 | 303, 201, 240 | 11.7 | 0.072 | 4.4 |
| `fork-bomb` | `relay_tree` | 394, 358, 378 | 818, 901, 801 | 402, 329, 362 | 11.5 | 0.069 | 2.8 |

## Witness step

We had argued that it "should gain nothing". That was wrong in three cases:

- **It wins at 300 honest validators in the simulator,** by 16% in both p50 and p99. The cause is the shipped leader's wait. It stops soon after 88% of the weight has
  arrived, two successive sets of 88% share less than the 83% of a one-level summit, and finality takes one more round. A trace showed 264 to 280 units in each proposal.
  A witness bundle has no payload and spreads quickly, which is probably why the witness step escapes this.
- **It has the lower p99 at 300 hostile validators** in 4 of 6 seeds, with an 8% higher p50. A run has few bad leaders' turns, and the witness step has little more than half
  as many turns, so this is weak evidence.
- **It has the lower p99 in `steady` with 30 processes,** in all three runs, at the same CPU time. `min_round` applies once per block, so its second step is not paced.

It loses at 30 and 100 simulated validators, by 9 to 19% in p50 and 18 to 33% in p99, because an entry waits for every second broadcast. Its gaps are longer there too.
In `fork-bomb` with 30 processes the two are within the noise.

To test the first explanation, we raised the 88% in `hasEnoughUnits` to 95%, in both designs. At 300 validators:

| mix | design | p50 at 88% | p50 at 95% | p99 at 88% | p99 at 95% |
| --- | --- | ---: | ---: | ---: | ---: |
| honest, median of 3 seeds | shipped | 699 | 578 | 951 | 794 |
| honest, median of 3 seeds | `witness_step` | 590 | 609 | 801 | 843 |
| hostile, seeds 0 and 1 | shipped | 571, 581 | 700, 686 | 1,779, 1,393 | 1,332, 1,802 |

So one step per round is ahead again once it waits for enough units. But 95% is no fix: it costs the hostile mix as much, presumably because its leaders then wait for the whole grace period.
A better rule may be to wait until the same 83% have a unit in both this round and the last. We did not build that.

**Choice: one step per round.** The witness step's clearest win comes from a tunable wait, and it needs a second kind of broadcast and a second timeout.

## Relay tree

**It wins in a small honest network of real processes:** 42% fewer bytes and 10% less CPU time with 75 ms rounds, and a p50 that is 3% lower there and 18% lower at the
default pace, where part of it is noise. In the simulator it sends a third to a fifth of the messages, and about half of the bytes.

It loses wherever uplinks are limited or a relay withholds. We had rejected it for withholding alone, and had not expected it to lose with honest relays too. At 300 validators the
leader sends 17 copies and each inner node 17 more, one level after the other, where with shards the leader sends 8.75 times the proposal and each relay 15 times. The p50 is 62% higher.
Slower rounds then carry larger blocks, which makes them slower again. In the hostile mix the p50 triples, and validators fetch seven times as many units.
With 30 processes and 75 ms rounds, `fork-bomb` has eight times the fetched units, twice the timeouts and a 9% higher p50.

We did not try a deeper tree, forwarding in chunks, or two parents for each leaf.

**Choice: Reed-Solomon shards.**

## One leader with a backup relay

The backup relay's bundle ends in a proposal without a block, so that the confirmations after it share one panorama. It acts without a timeout if the leader is known to be
absent or faulty. So both designs have the same timeouts, and differ only in whether such a round has a block.

The difference is smaller than we had assumed. In the simulator the single leader has 6 to 12% fewer blocks, a p50 up to 4% higher, and a p99 within the spread of the seeds.
In `fork-bomb` with 30 processes, 7% of the rounds had no block, and the p99 was higher in all three runs, by 10 to 40%. It won nowhere beyond the noise, and it is no simpler:
backup relays need a ranking too.

**Choice: ranked leaders.**

## Round pace

`steady --validators 16 --rate 3000 --duration 15s --seed N --set consensus.min_round=D`, on the same 4 cores, three times in alternation. 150 ms also needs
`--set consensus.min_timeout=300ms`. With 30 validators the cores, not `min_round`, would set the pace.

| `min_round` | p50 | p99 | longest gap | blocks/s | cores | Mbit/s |
| ---: | --- | --- | --- | ---: | ---: | ---: |
| 5 ms | 78, 103, 60 | 136, 181, 126 | 92, 119, 73 | 63.9 | 0.157 | 3.4 |
| 25 ms | 119, 134, 125 | 174, 184, 165 | 143, 122, 119 | 32.0 | 0.122 | 2.6 |
| 75 ms | 299, 310, 301 | 350, 365, 353 | 161, 169, 168 | 12.2 | 0.085 | 2.2 |
| 150 ms | 567, 562, 564 | 658, 657, 665 | 315, 311, 320 | 6.4 | 0.073 | 3.5 |

Between 25 and 150 ms, a validator uses about 0.06 cores plus 1.9 ms for each round, and the p50 is about four rounds. At 5 ms the 4 cores set the pace, and the runs vary widely.
Going from 75 to 25 ms saves 180 ms for 0.037 cores; going on to 5 ms saves 45 ms for as much again. **Choice: 25 ms stays.**

## On separate machines

300 validators, five to a one-core machine, 3,000 transfers a second; 30 s of `steady` and 60 s of `fork-bomb`. One run each, in turn on the same machines, with the binary that has all three switches.
Two runs of one binary differ by about 10%.

| design | `steady` p50 / p99, ms | Mbit/s | `fork-bomb` p50 / p99, ms |
| --- | --- | ---: | --- |
| shipped | 738 / 1,470 | 6.1 | 895 / 1,851 |
| witness step | 818 / 1,602 | 6.3 | 1,138 / 9,469; 1,672 transfers had no result after the drain of 8 s |
| relay tree | 699 / 1,309 | 3.7 | 1,137 / 2,763 |
| single leader | the same as shipped | | 876 / 1,737 |

The witness step's lead in the simulator is gone, since each hop costs CPU time here. It survives as a recovery step [near a bare quorum](resumption.md), where levels matter more than blocks.
The tree is as fast as the code with honest relays and sends 40% less, but its p99 under attack is half as high again. The single leader is within the noise in this short run.
The choices stand.

## What is not measured

The earlier sections have no run with more than 30 real validators. The simulator charges nothing per message or signature, which understates the tree's
advantage on the testbed's machines, where a message costs 150 µs. Their runs last 10 to 20 s, so a p99 rests on a few rounds.
