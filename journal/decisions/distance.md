# Distant validators, and a thousand

## Problem

`worldwide` had a p50 of 1.16 s and a p99 of 2.57 s, against targets of 0.9 and 1.8. That run emulated the sites with the testbed's proxy, which ends each TCP connection.
The kernel then reports a round trip of 0, so relays were random and no datagram was sent. And no run had the slow start of a long connection, except on separate sites.

Simulated figures are from `bulrush-sim latency --scenario worldwide`, in ms, as means over 3 to 6 seeds of 20 to 30 s. They are those of a client with early results.
Such short runs have many failed turns and era changes, and their p99 varies by 150 ms. Compare only within a table.

## The delays of a transfer

A message between two random validators takes 75 ms. At 64 validators the median transfer takes 850:

| step | ms | bound by |
| --- | ---: | --- |
| Until its block is proposed | 285 | half a round, and the way to the leader |
| The proposal, and its confirmations to the next leader | 260 | the longest of the paths from one leader to the next |
| The same for the next proposal, whose confirmations are the proof | 230 | the same, without the leader's wait |
| The proof to the client | 75 | one message |

That is six messages in sequence, and two more through relays. One summit level needs 81 to 92% of the timely validators in both rounds, so a round waits for seven or eight sites.
Over all pairs of leaders, propagation alone takes 197 ms for seven sites and 241 for eight. So 0.6 s is out of reach with two rounds of two messages.

## Slow start

Each connection carries a shard about twice a minute, so its window stays the initial one: 14 KB at an MTU of 1,500, and the receiver's 64 KB on the testbed.
Whole copies of a proposal waited one to three more round trips on each hop, and longer rounds then had larger blocks.
`ChooseShape` now adds those round trips, and a detour of half a round trip divided by the group count, to its cost. The simulator models the window.

| 150 simulated validators | round | p50 | p99 |
| --- | ---: | ---: | ---: |
| before | 350 | 1,220 | 2,895 |
| shards within the window | 263 | 893 | 1,898 |
| and the relays on the longest paths first | 258 | 861 | 1,749 |
| MTU 1,500: before | 801 | 2,540 | 4,948 |
| MTU 1,500: both | 321 | 1,059 | 2,564 |

Real processes ran in one network namespace per host, joined by a program that delayed IP packets between TUN devices: 64 honest validators, 2,400 transfers/s for 20 s, on four busy cores, one run each.
*Excess* is the time until a validator has the proposal, beyond the direct path.

| MTU | shapes | round | excess, median and 90th percentile | p50 |
| --- | --- | ---: | --- | ---: |
| 60,000 | before | 313 | 14, 172 | 1,252 |
| 60,000 | within the window | 280 | 14, 53 | 1,076 |
| 1,500 | before | 929 | 319, 555 | 6,087, and transfers without a result |
| 1,500 | within the window | 583 | 176, 303 | 2,464 |
| 1,500 | the same, twice on a later build | 370; 497 | 75, 162; 147, 282 | 1,325; 4,305 |
| 1,500 | that build with Reno instead of BBR | 336 | 34, 130 | 1,236 |

An earlier pair with attackers at 3,000/s had the opposite result, 1,477 against 1,208 ms. Its cores were saturated, its builds differed in the client too, and the worse run was invalid.
The [limit of a datagram's size](datagrams.md), which landed later, gives a part of the gain at the larger MTU by itself.

With the hostile mix, 20 forks a round and 2,000/s for 60 s, that later build had a p50 of 853 ms and a p99 of 1,714 at the larger MTU, with a clean checker. It had the shorter hedge of the next section.

At 1,500 the network has two states. With 55 possible relays, a block above about 100 KB has no code with small shards and several groups, so its round is slow and the next block is large too.
BBR probably adds to that, since it paces even a first window. CUBIC was not measured. Sending a shard as ten datagrams is the next thing to try.

## A run on 62 machines

It had emulated sites again, slow machines, and half the duration, so that an era ended every 20 rounds. The p50 was 2.17 s and the p99 7.6 s, and rounds took 330 to 470 ms.
For the first 25 s the p50 was 4 to 7 s. The payload window was at its floor of 160 KiB, about 3,600 transfers a second, because its base interval was a quartile of 16 samples that began as zeros.
The quartile now covers only the samples so far, from four on. Later seconds without a fault had a p50 of 1.2 to 1.3 s.

**Prediction** for separate sites and the full duration: a p50 of 1.0 s and a p99 of 2.3 s, which misses both targets. Two simulated runs of 300 validators had 967 and 992 ms, and 2,290 and 2,010.

## The hedge

The hedge waits a median round trip, for a leader that must fetch the last proposal. But that leader asks the first twelfth of the senders, which are near it.
The commit "Hedge a distant leader after the round trip to near validators" waits only for those, and "Hedge after the median round trip again" removes that.

| 6 of 60 validators | p99 with the median | without a distant round trip | honest leaders demoted |
| --- | ---: | ---: | --- |
| `bad_leader,withhold_relay` | 2,414 | 2,065 | 0 and 0 |
| `stealthy_leader` | 1,991 | 2,017 | 0 and 0 |
| `framing_leader` | 2,871 | 2,755 | 0 and 0 |
| `deadline_leader` in `wide-area` | 975 | 1,138 | 0 and 0 |

We took it for safe, because all those attackers were spread like the honest validators. Then we put 2 of 15 in the middle, at half the honest round trip, with `excluding_leader`.
They are the nearest twelfth and do not respond. Six seeds of 20 s demoted 28 honest and 3 hostile leaders, against 9 and 12 with the median. **The median stays.**

Those 9 were not traced. The repair probably makes the successor late, which earns it strikes even if it complains of its predecessor.
A backup that gets the units from the start was not built: it would take the same turns.

## What was not kept

These were throwaway edits, at 96 validators with all entry nodes at one site unless stated.

| variant | round | p50 | verdict |
| --- | ---: | ---: | --- |
| none | 256 | 798 | |
| Successive leaders near each other, within 16 rounds | 269 | 836 | **Our first guess, and wrong.** A round is shortest between leaders on opposite sides of the earth, because every validator lies between them. |
| The best order within 16 rounds, with known sites | 248 | 772 | Propagation alone promises 12%, but each skipped leader breaks two pairs. It needs positions on the chain, and hostile validators could choose theirs to lead in succession. |
| Top-ups timed by the path through both leaders | 255 | 788 | Within the noise, and it would move the timers of near networks. Top-ups themselves gain 40 ms. |
| The receivers on the longest paths choose relays first | 259 | 816 | No gain. |
| No relay is avoided for its lag | 255 | 803 | No change. |
| No wait for a margin of units, at 64 | 255, from 259 | 870, from 871 | The next leader then waits for the omitted site. |
| Direct proposals, at 150 | 353, from 271 | 1,184, from 893 | The leader's core sends for 100 ms. |
| 128 relays, at 150 | 312, from 271 | 1,045, from 893 | The same. |

These were only calculated:

- **A collector near the client** would save about 80 ms. Each validator would send one more packet per region and round, and more nodes would accept unsolicited units, which [fork admission](fork-admission.md) avoids.
- **Overlapping proposals** would halve the wait for a block, about 65 ms. Rule V2 allows no proposal before a quorum of the last round.
- **Regional aggregators** add a message to the path, and the collector is idle for most of a distant round.

## A thousand validators

The question for 200 machines: does `thousand` reach a p99 of 2 s within 384 MiB? The last run, of an older version, had rounds of 263 ms, a p50 of 1.07 s, a p99 of 2.86 s and 193 MiB.

The simulator needs over 11 GiB at 1,000. Its rounds in `steady` take 71 ms at 300, 91 at 500 and about 110 at 720, which extends to 135.

| what grows | 300 | 1,000 | source |
| --- | ---: | ---: | --- |
| A follower's consensus work per round | 1.3 ms | 3.1 ms | `BenchmarkRound` |
| The collector's, in batches of 8 | 4.5 ms | 16.6 ms | `BenchmarkCollection` |
| Bundle | 22 KB | 67 KB | `BenchmarkRound` |
| DAG at the end of an era | 17 MB | 55 MB | the same |
| TLS buffers, certificates and stacks | 14 MB | 47 MB | a heap profile at 300, scaled |
| Start-up queries, once | | about 0.1 s of CPU time | a simulator profile, scaled |

Only the last is quadratic in one validator. The one quadratic cost in a round was in the network: a pair exchanges a message only every 17 s, so about half of the datagram paths had expired,
and a message then took TCP, a probe and two acknowledgments. [Paths now last 55 s](datagrams.md).

**Prediction,** before the run, for `thousand` with its hostile mix:

| machines | round | p50 | p99 | peak memory |
| --- | ---: | ---: | ---: | ---: |
| fast | 130 ms | 0.5 s | 1.5 s | 270 MiB |
| slow | 200 ms | 0.8 s | 2.3 s | 270 MiB |

The p99 is 11.5 rounds, as in the old run. Its 17 crashing validators end an era about every 4 s, so era changes and the failed turns beside them set the tail.

### The first run

The prediction was not tested: the network collapsed, and 530 of 210,000 transfers became final. A quorum had connected only 6 s before the attack, after 35 s of handshakes.
Rounds then took seconds, and the hosts were 88% busy. Memory peaked at 159 MiB.

We had measured only healthy rounds, and so missed a quadratic cost. While certificates pause and evidence arrives, a node [searches downsets](../bugs/missed-summits.md), and that search compared every pair of units.
It took 32% of one of two profiled hosts. It now reads each panorama once per pass, stops below a quorum, and looks for a sender's first unit from the oldest on.

| `BenchmarkDownsetSearch`, 667 of 1,000 validators, ms | before | after |
| --- | ---: | ---: |
| shared panoramas | 46 | 2.0 |
| 133 validators with their own | 61 | 7.6 |
| all with their own | 93 | 46.4 |

The last of the three changes gains nothing there. For a block 25 rounds deep it takes the last row from 880 to 95 ms.

Whether that ends the collapse is not known. The other host spent its time on packets.
A simulated start of 440 validators under attack, with packets three times as dear, showed no other quadratic cost in the rounds. But its first round came after 17 s and four start-up queries per pair of validators.
