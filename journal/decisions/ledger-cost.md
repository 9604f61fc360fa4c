# An even and lower cost per block

## Problem

Validators that share a core execute each block at the same moment, so with five of them a microsecond per transfer adds five to the round, and a slow
block stops the network for five times its length. Rules version 2 had more than doubled the ledger's cost, and every 256th block merged a whole interval's changes.

Figures are from `BenchmarkExecution` on one core of a busy Intel Xeon (Emerald Rapids) VM: decoding, speculation, execution and flushes without signature checks,
Zipf traffic, and a reference of 16 bytes in half of the transfers. Runs of the same code differ by about 5%.

## Result

A range covers three alternating runs; other figures are single runs. "Before" is the parent of cf2167a.

| accounts | transfers per block | CPU µs per transfer, before | after | slowest block, ms, before | after | median block, ms, after |
| --- | --- | --- | --- | --- | --- | --- |
| 1 million | 300 | 2.8 to 3.2 | 2.7 to 2.9 | 12 | 1.6 to 1.9 | 0.7 |
| | 1,500 | 2.7 to 2.9 | 2.0 to 2.3 | 35 to 37 | 6.6 to 9.8 | 2.7 |
| | 1,500, five ledgers in turn | 2.7 to 3.0 | 2.1 to 2.2 | 34 to 38 | 8.0 to 8.8 | 2.9 |
| | 1,500, `GODEBUG=cpu.avx512f=off` | 3.6 | 2.4 | 62 | 11 | 3.2 |
| | 4,000 | 3.2 | 2.1 | 73 | 16 | 7.2 |
| 10 million | 300 | 3.8 | 3.1 | 15 | 1.6 | 0.7 |
| | 1,500 | 3.4 | 2.8 | 73 | 12 | 3.3 |
| | 4,000 | 3.7 | 3.0 | 119 | 23 | 9.1 |

The goal of 1.5 µs was missed on this machine. The five ledgers share one process, and this processor has 300 MiB of L3 cache, so that row shows only a cold L2 cache.

| part, at 1,500 per block and 1 million accounts | µs | bound by |
| --- | --- | --- |
| parsing, addresses, ids | 0.39 | 2 cache misses, 2 checksums, 3 SHA-256 blocks |
| reading and writing accounts | 0.55 | about 1.6 cache and TLB misses, and mispredicted probes |
| replay set and seal | 0.50 | moving sorted ids, 0.75 SHA-256 blocks |
| outcome tree | 0.20 | 3 SHA-256 blocks |
| state root | 0.40 | about 7 rewritten entries, 4.7 SHA-256 blocks |
| flushes and garbage collection | 0.18 | |

The floor of these formats is about 0.9 µs here (estimate): 11.5 SHA-256 blocks at 33 ns, 4.6 cache misses at 50 ns, 0.15 for copying and 0.13 for flushes.

## The state root

Pages are cut by position, so one inserted entry changes every later hash, and a merge of the old layout could not be prepared in the background.

| option | result |
| --- | --- |
| Merge in the background, one step late | Not built. Each level needs a second run meanwhile, so a proof has twice the levels. |
| A hash trie of the changed accounts | Not built. About 12 hashes and as many cache misses per transfer. |
| Runs by key prefix, five active levels | Not built. It rewrites a quarter fewer entries, but the frozen levels make eight, and a proof about 8.9 KB. |
| **Runs by key prefix, four active levels** (cf2167a) | Each block rebuilds one run per level. Proofs grew from 7.5 to 7.7 KB. |

The key is the account index with its bits reversed, so a prefix is a residue class, and the entries that move on are one range of a sorted run. At a snapshot height
all levels must be frozen, since a restored node knows only their roots. Keeping all four would exceed 8 KB, so the first three are merged. That is the one
larger block: the state root then takes 6 to 9 ms at 4,000 transfers instead of 1.1 to 1.5, and 23 ms instead of 400 for uniform traffic.
Four levels rewrite more entries than five. Pages of 8 entries, a radix sort and buffers that are not cleared more than paid for that in large blocks, and about paid for it at 300.

## Each change

Pairs of single runs side by side, at 1,500 per block and 1 million accounts.

| change | gain per transfer |
| --- | --- |
| runs by key prefix (cf2167a) | 0.09 µs, and the slowest block from 41 to 11 ms |
| One look-up per account and batch, a table without Go maps for a block's ids, and more than one spare result (d8cb48c) | 0.26 µs |
| Insertion into the replay set in sorted order, retained slabs, and no `memmove` call per merged entry | 0.18 µs |
| two interleaved messages with the SHA extensions (8a26ef1) | 216 to 119 ns per message of two blocks; 67 ns with AVX-512 |
| constant offsets in the id's preimage, and a key batch that had escaped to the heap | below the noise; 45 bytes of allocation |

What failed:

- Prefetching before each unsorted insertion left the replay set's insertion at 0.34 µs. I had blamed cache misses, but each id also searched the directory twice and moved half a page.
- A merge with plain conditions compiled to branches, and cost 15 ns more per transfer. One over typed slices saved 17 ns but needs `unsafe`, so it was dropped.
- My first benchmark had no idle time. On one core its flushes then fell behind, and blocks waited up to 370 ms for them. A node whose core is never idle can meet the same wait.

## Other work that all validators do at once

| work | cost | decision |
| --- | --- | --- |
| address set at a snapshot | 0.2 s per million accounts after a start or a doubling of the buckets | It is paced, and follows the chunks, so nodes reach it in different blocks. |
| address set at the activation | the same | A snapshot under the earlier rules caches it. The activation still flushes, and hashes the changed chunks. |
| seal | about 2 ms, once a second | Unchanged. A lower limit per block would delay the expiry proofs after a burst. |
| flush of the replay set and the levels | up to 1 ms per step | It was paced already. |
| table of the transfer index | about 35 ms per 262,144 transfers | Unchanged. It starts after a random delay and runs in slices of 2 ms. |

## Memory

Allocation fell from 330 to 253 bytes per transfer. About 140 are the new runs of the state root, 35 the sealed keys and 30 the overlays. Provers, flushes and
speculated blocks share runs without locks, so reusing them needs reference counts, for at most the 0.05 µs that clearing and collection cost. I did not build that.

The node now subtracts the replay set's mappings from the runtime's memory limit after each collection. Subtracting all of a full set would leave 40 MiB and a collector that
never stops, so the limit stays at 1.25 times the live heap plus 40 MiB or more.

Real nodes ran `steady` for two minutes with 1 million accounts, on three cores that they shared with the clients. The peak is the largest in the testbed's report.

| validators | final transfers/s of 22,000 offered | peak memory, MiB |
| --- | --- | --- |
| 1 | 22,005 | 175 |
| 4, after the first change only | 19,350; the clients fell behind | 164 |

## Sorted and parallel execution

A block's accounts and replay keys are now sorted once. Look-ups, the replay set and the state root all take that order, and independent parts run as parallel tasks.
A flush writes only the expiries of the replay set that changed. "Before" is 4997efc; ranges cover three runs side by side.

| benchmark | measure per transfer | before | sorted and parallel | with the smaller flush |
| --- | --- | --- | --- | --- |
| 16,000 per block, 400,000/s, three cores | µs on the serial path | 1.73 | 0.99 | 0.70 |
| | CPU µs | 3.01 | 2.72 | 1.77 |
| | bytes written | 522 | | 169 |
| 300 per block, five ledgers, one core | CPU µs | 2.25 to 2.38 | | 2.15 to 2.29 |
| 1,500 per block, five ledgers, one core | CPU µs | 1.72 to 2.12 | | 1.64 to 1.96 |
| 300 per block, 10 million accounts, one core | CPU µs | 2.53 to 3.18 | | 2.47 to 3.07 |

On one core the gain is only 2 to 8%, and the floor of about 0.9 µs is not reached. The profile is flat: SHA-256 takes 18%. In a profile of a whole VM with five
validators under overload, no function of the ledger took over 0.9% of the machine, and signatures took 24%.
