# What moving a block costs

## Problem

The tunnel took 15 to 22% of a testbed machine, and the validators' own network code about 4%. In `burst-wide` a validator received 183 bytes for each transfer of about 86.
The aim was half of that CPU time. **Bytes per payload byte fell by a third, but the tunnel's time only by 7%.**

## Question for many machines

What does a packet cost compared to a byte, and how long do relays wait for their own loop? Loopback has no tunnel.
The experiments switched their variant by wall time within one run, on Zen 4 with the hostile mix.

## Packets, not bytes

One site, 12,000 and 3,000 transfers/s. The variants changed the message cost of `ChooseShape`, and had one spare shard. Times are medians in ms after the broadcast.

| load | usual code | messages and KB per validator and second | 125 validators have it | round | kernel and hypervisor |
| --- | --- | --- | ---: | ---: | ---: |
| 12,000/s | 4 of 5 (kept) | 57; 1,719 | 26 | 105 | 33% |
| | 10 of 11 | 91; 1,414 | 39 | 124 | 35% |
| | 29 of 30 | 137; 1,053 | 79 | 166 | 46% |
| 3,000/s | two whole copies (kept) | 62; 1,339 | 11 | 54 | 26% |
| | 2 of 3 | 77; 1,051 | 13 | 56 | 27% |
| | 4 of 5 | 107; 878 | 17 | 57 | 30% |
| | 10 of 11 | 160; 765 | 27 | 78 | 35% |

We had assumed 80 µs per message and 21 ns per byte, by which smaller shards would pay. Every step in that direction was slower.
The table fits about 200 µs and 6 ns, so the model's 40 KB per message stays, and the aim is the fewest full packets.
Two spare shards were no faster than one. Drawing relays from the better half by score gave 140 instead of 130 ms.

## Changes

| change | cause | own gain |
| --- | --- | --- |
| Distant validators use the [thin code](shard-repair.md) too, from 56 KiB plus 1 MiB per second of round trip. A request goes to the nearest relay. | They always had 1.5 times the payload. | With the next row, at equal throughput: 35 instead of 45 MB and 565 instead of 830 datagrams per validator in 25 s. The tunnel took 15.7 instead of 16.9% of a machine. |
| Datagrams and the thin code need a margin of a 24th of the active weight instead of a sixth. The code's failure rate is at most twice the margin. | In an overload 233 to 244 validators were active, and the limit was 241. Leaders then sent 1.7 times the payload over TCP, to saturated machines. | Not measured alone. In `TestLargeProposalsKeepOneSpareShard`, 0 of 8,003 shards had the thin code before, and all have it now. |
| Shard format 4 packs each receiver's group into 1 to 7 bits, from rules version 3 on. | Every shard has a byte per shard index and validator. | By calculation, 1.20 instead of 1.27 times the bytes at 600 KB, and 1.23 instead of 1.44 at 1.2 MB and 55 ms. |
| Shards of a block of up to 1.5 MB fit in one packet, instead of up to 896 KB. | Blocks have grown. A larger shard takes several segments and their acknowledgments. | Not measured alone. |
| The first two rounds of an era inherit the lane of the last era. | No validator counts as active there, so the largest proposals had 19 of 28 shards over TCP. | TCP had carried a tenth of the shards' bytes at full size. In `TestFirstRoundsOfAnEraTakeDatagrams`, under 2% instead of 29%. |

The first pair is one run each of a saturated `burst-wide` on the same machines. **It ordered 9,825/s instead of 9,899**, so that build's capacity had another limit.

Before the last change, a validator sent this per round of 630 KB, at 15,450 transfers/s over three sites. It received about 1.25 times the proposals' bytes, instead of 1.95.

| kind | messages | KB |
| --- | ---: | ---: |
| shards as datagrams | 13.7 | 743 |
| shards over TCP | 1.5 | 79 |
| requested shards, and the requests | 0.2 | 5 |
| units and forwards, mostly in one packet | 1.9 | 6 |
| payloads and blocks for lagging validators | 0.1 | 36 |

## Withholding relays between distant validators

A request costs a round trip there. So a leader also averages the fraction of its own shards that did not arrive, and adds spare shards until at most 5% of the receivers would fail at that rate.
The fixed rates remain the minimum, so attackers that spare the next leaders gain only the delay of a request. The testbed's leaders saw 2% in the median.

Simulated at 96 validators, with 170 µs per packet and 18 µs per KiB, for 9 to 15 s. A tenth of the validators attack from the start, before any leader avoids them. Times are in ms.

| scenario | p50 before | after | p99 before | after |
| --- | --- | --- | --- | --- |
| `wide-area`, 14,000/s, `withhold_relay`, two seeds | 820, 795 | 850, 920 | 1,395, 1,465 | 1,550, 2,005 |
| the same, `framed_relays` | 810 | 705 | 1,540 | 1,240 |
| `three-sites`, 14,000/s, `framing_leader` | 950 | 770 | 1,675 | 1,390 |
| `worldwide`, 9,000/s | 1,125 | 1,075 | 2,290 | 1,990 |
| `worldwide-mtu-1500`, 3,000/s | 930 | 870 | 2,065 | 1,675 |
| the same at 6,000/s, two seeds | 1,245, 1,715 | 1,390, 1,135 | 2,545, 3,235 | 3,485, 2,445 |

So sudden withholding costs more than before. With a small margin, lost datagrams do too: with 46 of 64 validators running, the longest gap was 132 to 161 ms instead of 54.

## Relaying during a job

On one CPU a relay forwards nothing while it speculates. The commit "Relay a leader's shard while an inline job runs" lets the reader's goroutine do that, and "Relay shards only on the loop again" removes it.
Two runs over three sites, in ms, as medians of 8 to 44 rounds:

| proposal | 80% have it: on the loop | during a job | round: on the loop | during a job |
| --- | --- | --- | --- | --- |
| 250 to 500 KB | 127, 144 | 130, 120 | 272, 346 | 270, 314 |
| 500 to 750 KB | 174, 160 | 153, 144 | 356, 354 | 290, 338 |
| 750 KB to 1 MB | 222, 205 | 215, 228 | 509, 499 | 508, 529 |
| above | 216, 259 | 246, 239 | 461, 465 | 537, 635 |

Only a tenth of the punctual validators were in a job for over 20 ms more, and the spare shards cover those. The differences have both signs, which does not justify a second goroutine in the replica.

## Not built

| idea | reason |
| --- | --- |
| Fewer copies, hashes and allocations | Encryption takes 1% of a machine, and all of `handleShard` 0.8%. |
| A third level of relays | It would save the leader about 40 ms per MB, but one withholding relay would take a shard from every receiver. |
| No TCP probe of a peer whose datagrams arrive | 0.6% of a machine by calculation, and the probes also measure the network delay. |
| Requested shards as datagrams | 0.2% by calculation. |

## What stands in the way

A block needs its bytes divided by 56 KB in packets, and now takes 1.2 times that. A third fewer datagrams saved only 7% of the tunnel's time, so most of that is probably not shards.
Clients, attackers and disk writes share those processes; we did not separate them. The machines of bad leaders, which accept the floods, spend about 1.5 times the mean on the tunnel.
