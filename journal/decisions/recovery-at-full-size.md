# Recovery at full size

## The questions

One machine runs about 90 validators validly, so only many machines can answer these:

1. How long after a real partition, and after a power loss that drops unsynced writes, does the first result arrive at 300 validators?
2. Do 51 returning validators vote within 30 s, and within 90 s with 10 million accounts over four sites?
3. Does the network drain a burst of twice the required rate?
4. Which simulated attacks at 300 validators resume late?
5. Does a network of 1,000 validators recover from an attack that begins before they have connected?

## The runs

Machines were Zen 4 unless a row says otherwise, with five validators to a core and seed 1. Partitions and power losses were applied to the machines, and the delays between sites in the network.

| scenario | build | result |
| --- | --- | --- |
| `partition` | `046d53b7` | Clean. Eight heals, each final again within 3 rounds. The first result came within 0.9 s, and that of a transfer scheduled after the heal within 8.5 s, behind the backlog. |
| `power-loss-in-burst` | `046d53b7` | No result for 17.4 s after the restart. The checker reported 6.0 s, which is untraced, so the figure is the longest gap of the window `return`. One period at 68%. |
| | `e34fcf02` | 12.9 s, one period at 73%. Invalid: five attackers sent under 95% of their forks. |
| | `e6d7c93c` | 13.4 s, one period at 76%, the first after the return. [The causes](../bugs/slow-start-after-a-power-loss.md). |
| `catch-up-storm` | `046d53b7` | Clean. Voting after 29 s in the median, and 52 s at most. |
| | `e6d7c93c` | Clean. 19 s and 101 s, after [a higher limit](../bugs/backlog-rate-delayed-a-storm.md). |
| `catch-up-storm-large` | `046d53b7` | Clean. All voted after 46 s. |
| `burst-wide` at 31,200/s for 60 s, `avx2` | `046d53b7` | All 2.4 million final, p99 76 s. The backlog drained at 14,259/s. Two slow periods, each with an era change; one validator at 266 MiB; one stalled reader. |
| `burst-wide`, `avx2` | `046d53b7` | 13,428/s, p99 11.0 s in the burst, 245 MiB. One crashing validator never caught up between its crashes (P9). |
| | `e34fcf02` | 13,843/s, 7.6 s, 257 MiB, one stalled reader. |
| | `e3420d97`, other machines | Clean. 14,247/s, 6.4 s, 255 MiB. |
| | `be1848d1`, Zen 5 | Clean. 14,850/s without a backlog, 1.7 s, 220 MiB. |
| the same at 31,200/s | `be1848d1`, Zen 5 | All final, p99 59 s. It drained at 17,752/s, with three periods at 71 to 78%. 55 validators exceeded 256 MiB, by up to 16. |
| `thousand`, nodes started 45 s ahead instead of 110 | `8bd9fe6a` | No collapse. Five validators did not vote, and eight final reads failed. |
| `fork-bomb`, 110 s, in turn | `e6d7c93c` | Clean. p50 183, 175 and 172 ms; p99 419, 373 and 352 ms. |
| | `046d53b7` | Clean. p50 180, 165 and 171 ms; p99 380, 333 and 380 ms. The means differ by 5%, which is less than the runs of one build do. |
| `attacks`, seeds from 910000, 930000 and 940000, 100 each | `e6d7c93c` | 930053, 940005, 940033 and 940049 had no final block 10 s after their start, and 910014 needed 11 rounds. 930053 had passed on `046d53b7`, where 930087 was the one failure of its hundred. |

## The cost in `fork-bomb`

Three runs each of 110 s, in turn, on Zen 5. All were clean.

| build | p50, ms | p90, ms | p99, ms |
| --- | --- | --- | --- |
| `046d53b7` | 141, 141, 140 | 203, 196, 197 | 299, 281, 305 |
| `be1848d1` | 151, 145, 144 | 216, 209, 205 | 349, 323, 393 |

So the p50 rose by 4% and the p99 by 20%, against 2 and 5% for `e6d7c93c` on Zen 4. The cause is not traced. The slow seconds have no period, which speaks against the earlier flushes.
The worst run had nearly all of them in its first 11 s. Candidates are the earlier fallback from datagrams to TCP (`216776e3`, `1303a26c`) and the temporary files of the recent changes (`aaf64eb8`).

## Why the last ones were last

Each late validator that was examined shared a machine with no idle time, which lost 18 to 32% of its time to the hypervisor: the last three of the second storm, and those of `thousand`.
Such a machine barely follows the live traffic, so it has almost nothing left to close a gap with. A higher limit at the servers moved the median and not that tail.
