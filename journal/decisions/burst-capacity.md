# The capacity of a burst

## Question for many machines

Which resource limits `burst-wide` and `burst-random-entry` at 300 validators, five to a core, and what does each candidate change gain there?
One machine has neither the tunnels, the distances nor the spread between hosts. One set of 67 machines over three sites runs `burst-wide`, and one of 65 the other scenarios.
Each candidate runs on the same set as its baseline.
Later questions took further sets: three alternating runs of each target against ec101492, and whether colluding leaders gain from the changes.

## Method

All machines were Zen 4, and `burst-wide` used `BULRUSH_VERIFIER=avx2`. Phases come from the testbed's timeline, the machines' shares from `/proc/stat`, and the division of the time from `perf record -a -g` on three to eight machines.
All cover 25 s of the burst, so the shares do not end at the 90% mark. Clocks differed by up to 100 ms, which moves time between a transfer's first and last phase. The work began from the same figures for 23b32f2f, whose capacity equalled that of ec101492.

## The limit

| per transfer, on a machine with five validators, µs | AVX2 before | AVX2 | IFMA before | IFMA |
| --- | ---: | ---: | ---: | ---: |
| Signatures, by their [counted operations](root-sums.md#counted-limit) | 9.2 | 4.9 | 5.4 | 3.0 |
| 80 or 93 bytes for each validator, at [6 ns](network-cost.md) | 2.4 | 2.8 | 2.4 | 2.8 |
| Execution, hashes and the log, [as before](where-the-time-goes.md#the-limit) | 9 | 9 | 9 | 9 |
| With 8% for the hypervisor | 22 | 18 | 18 | 16 |
| Transfers a second, without the rounds' fixed cost | 45,000 | 55,000 | 55,000 | 63,000 |

An empty round needs 31 ms, and about 115 with three hops between sites. At 15,000/s that becomes 41 and 158 ms. The slowest transfer waits three rounds and a round trip: about 0.13 s, and 0.52 s over three sites.

## Before and after

One run each, on the same machines: ec101492, and a2ff55aa. `burst-random-entry` was shortened to a burst of 45 s.

| | `burst-wide` before | after | `burst-random-entry` before | after |
| --- | --- | --- | --- | --- |
| Final per second, of 15,000 offered | 9,800 | 14,600 | 11,300 | 14,400 |
| Typical transfer and p99, s | 12.7, 139 | 1.4, 3.2 | 4.4, 34 | 1.5, 3.7 |
| p99 over the limit | 270 | 6 | 260 | 28 |
| Proposal received, ms after the broadcast: half of the machines / 90% / the last | 90 / 360 / 3,727 | 122 / 403 / 2,526 | 173 / 575 / 5,201 | 129 / 372 / 2,338 |
| Confirmed | 133 / 492 / 1,746 | 166 / 476 / 1,766 | 214 / 636 / 2,571 | 182 / 439 / 1,403 |
| Verified and executed | 258 / 763 / 2,063 | 270 / 795 / 3,322 | 353 / 1,138 / 3,471 | 245 / 688 / 2,552 |
| Typical transfer, ms: until its proposal + its proof + its result | 7,863 + 637 + 74 | 382 + 781 + 56 | 3,158 + 889 + 631 | 462 + 663 + 314 |
| Slowest 1% | 16,553 + 819 + 31 | 1,496 + 821 + 88 | 17,960 + 1,342 + 1,149 | 2,519 + 952 + 808 |
| Machines, percent: user / kernel / disk wait / hypervisor / idle | 50 / 25 / 0 / 5 / 20 | 56 / 21 / 0 / 6 / 17 | 50 / 26 / 0 / 10 / 14 | 52 / 25 / 0 / 8 / 14 |
| Samples, percent: signatures / other user time of validators / their kernel time / the tunnel | 22 / 24 / 18 / 10 | 26 / 33 / 11 / 10 | 17 / 33 / 10 / 14 | 19 / 38 / 12 / 13 |
| Highest idle time in the busiest tenth of the machines, percent | 3 | 1 | 0 | 2 |

The same few machines are last in over half of the rounds. Before, most of them in `burst-wide` read accounts from the disk. Now they are those that lose most to the hypervisor, or host an attacker.

## Each change

| change | own gain |
| --- | --- |
| [Root sums](root-sums.md) | A block's signatures take 40% less with AVX2, and 35% less with IFMA; 13% more transfers in one invalid pair |
| [Longer full blocks and shorter waits](saturated-rounds.md) | 34% and 13% more, switched within a run with 1 million accounts; not shown with 8 million |
| [The page cache](follower-cost.md) | Requests for pages fell from up to 24% of a machine to under 1%. A follower's other work is 10 to 15% less. |
| [Fewer spare shards](network-cost.md) | 23% fewer bytes, and no more transfers |
| [Redirects and cheap resends](simple-clients.md) | Redirects cut the transfers over 1.9 s from 2.7% to 0.9%. The rest was not measured alone. |
| [Payments that wait unsigned](backlog-drain.md) | A scaled overload ended with all transfers final instead of 78%. |

The [manual](../../docs/performance.md) has the alternating runs.

## What failed

- **The first guess was cheaper work alone.** With root sums and fewer bytes, a saturated network still ordered 10,300/s while a quarter of its time was idle. The block size and the page cache were the limits.
- **A longer timeout after a large payload** (acecbe87, removed in 8b548525). An independent test of the rounds found that a stuffed block lengthened an accomplice's turn.
  In `slow-leaders-worst` at 12,000/s the p99 was 4.4 s for ec101492, 12.3 s with that change, at 273 MiB, and 4.8 s without it. Those are single runs of a noisy scenario: on other machines ec101492 had 5.8 s,
  and builds that also lacked the postponed backup or the longer blocks had 7.1 and 12.5 s. So the removal is not shown to restore the earlier figure.
- **Runs that followed each other within 30 s.** They had one genesis, and the checker reported forgeries, losses and missing results. By the times in the logs, clients and an archive had taken certificates of the previous run, and one record was stale. A later start gave clean runs.

## What stands in the way

- **The busiest fifth of the machines** has at most 7% of idle time at 15,000/s, and a proof at 33% needs some of them. A machine spends about 57 µs per transfer, rounds included, against the limit of 18.
- **Packets.** One costs a machine about 200 µs in the tunnel, so fewer bytes gain nothing, and smaller shards lose.
- **Era changes** take 8 to 15% of a saturated network's time. They and failed turns make most of the slowest 1% in `burst` and `fork-bomb`. A perfect choice of entry nodes would gain only 9%.
- **Memory.** Five ledgers of 8 million accounts fit in 4 GiB by a few percent, and validators peak at 240 to 253 of their 256 MiB.

## Slow leaders, compared again

The attackers of `slow-leaders-worst` at 66 simulated validators show no difference from ec101492. These are the p99 in ms, by seed. The full-size scenario was not run again.

| transfers/s | ec101492 | now |
| --- | --- | --- |
| 3,000 | 555, 460, 480, 405, 415, 480 | 525, 480, 435, 410, 420, 405 |
| 12,000 | 1,230, 915, 2,085, 1,505, 1,010 | 870, 905, 2,380, 1,590, 740 |
