# The round on the testbed under rules version 2

## Question for many machines

One machine cannot show what a message costs on the testbed's hosts, nor how five validators take turns on one core while 55 other machines wait for them.
Do leases, early era ends and the larger transfers cost latency there, against 2bb55a1? And which steps make up the round and the tail in `fork-bomb` and `burst`?
The testbed's 63 machines are the smallest set that runs those scenarios as defined.

A second question followed. What do top-ups, early proofs and the handling of slow leaders each gain there, and is the burst back at the level of 2bb55a1?

A third: did rules version 2 break the scenarios that one machine cannot run validly (`overload`, `power-loss`, `burst-failure`, `deep-forks`, `slow-leaders-worst`), and what does the AVX2 verifier carry?

## Results

Each row is one run of `fork-bomb --duration 75s` or `burst --duration 90s`, with the IFMA verifier. A short run compresses the crash schedule three to four times, so it has more era changes than the scenario.
Rows are comparable only within one set of machines.

| machines | build | `fork-bomb` p50 and p99, ms | median round, ms | burst p50 and p99, ms |
| --- | --- | --- | --- | --- |
| first, mostly without IFMA | 2bb55a1 | 606, 1,269 | | |
| second | 2bb55a1 | 306, 717 | | 716, 1,671 |
| second | leases and new transfers | 284, 672 | 62 | |
| second | and batched look-ups in the ledger | 315, 717 | 66 | 1,034, 4,031 |
| third | and [top-ups and early proofs](earlier-results.md), [less work per round](fixed-round-cost.md) | 185, 483 | 50 | |
| third | and the [hedge for slow leaders](latency-tail.md) | 178, 426 | 49 | 513, 1,333 |

The two bursts on the second set started while the previous run was ending, which made their records invalid. Their latencies in the burst's window are complete.
On a fourth, slower set, three alternating runs gave a p99 of 927, 658 and 731 ms against 848, 984 and 1,293 for 2bb55a1, and in the burst 29, 42 and 36 s against 25, 30 and 22.

## The timeline of a round

Every validator logged its steps, on clocks that were aligned over UDP. Median ms after the leader's broadcast, on the third set:

| step | 3,000/s, 14 KB payload | burst, 183 KB |
| --- | ---: | ---: |
| Half of the validators have decoded the proposal | 11 | 34 |
| 200 have decoded it | 15 | 44 |
| 200 have sent their confirmations | 24 | 72 |
| 235 have | 29 | 93 |
| The next leader has a quorum | 42 | 85 |
| It builds its proposal | 45 | 111 |
| It broadcasts | 49 | 130 |

At 3,000/s the round is at the estimated floor of 50 ms for a step through one collector. The collector's reading of 300 messages is 16 ms of it.
Half of the twelve slowest rounds are era changes, of 150 to 240 ms. Most others have a bad or stalled leader.

In the burst a round takes about 50 ms and 42 µs per transfer, since broadcast, validation and execution take turns on the shared core. That gives a limit near 24,000/s.
On the fourth set it is about 75 µs, a limit of 13,000/s, so the burst builds a backlog there. With the AVX2 verifier that set ordered 11,000/s, and with IFMA 11,700/s: signatures are not the limit.

## Wrong guesses

- We expected the larger transfers and the state root to be hidden by idle time. Near the limit, the round grows with the inverse of the spare capacity, so about a fifth more work per transfer raised the p99 from 1.7 to 4.0 s.
- We expected leases to cost nothing in steady state. Each restart ends an era early, and each era change delays the transfers in flight.

## Not built then

[Payload parts](payload-parts.md) and the [code's redundancy](datagrams.md) have been measured since.

| option | expected gain |
| --- | --- |
| Upcoming leaders broadcast their payloads before their turn | Machines were about 80% busy in the burst, so at most 1.25 times the throughput. By a queueing estimate, the latency falls by up to 1.8 times. |
| Fewer bytes per validator, with a lower expansion of the code or one copy per machine | The broadcast is about a third of a burst's round, and its CPU time competes with the rest. |
| Relays drop a proposal that is too large to be confirmed | Those rounds take 145 to 185 ms. |
| Lower priority for speculation | It already starts a quarter of a round after the validation, and an [earlier trial](round-latency.md) of nice values gained nothing in the median. |

## Question for the next design

Do the cheaper rounds, the era change without a pause and the reworked streaming hold on the testbed's machines, where the slowest third of the hosts sets the round?
Loopback runs show neither their memory costs nor their spread. The same 287 machines run `national`, then the brief's scenarios in four sets, and then `thousand`.
