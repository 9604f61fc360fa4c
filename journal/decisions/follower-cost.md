# A follower's cost outside signatures

## Problem

In `burst-wide`, five validators with 8 million accounts each share one core and 4 GiB. The network ordered 15% less than with 1 million accounts, and the ledger, the stores and the log took 3.4 µs per transfer and validator.
The aim was half. **That was missed: on machines that had enough page cache the changes remove 10 to 15%, nearly all in the kernel. The larger gain is on those that had not.**

Full-size figures are single runs of 300 validators on Zen 4 VMs, with `perf` on whole machines for 25 s of the burst. Their builds also differ in other changes, so only the named shares show these.

## The page cache

The accounts take 2,050 MB of a machine, and its cache had 2,450 to 2,580 MB, which also hold deltas, executables and whatever was written last.

| build | read per machine in 25 s, MB | `madvise`, share of a machine | cause of what remained |
| --- | --- | --- | --- |
| before | 80, and 350 to 520 on a fifth of the machines | 2% on the others | Written files stayed cached. Each new account made every node read a random page of the index. |
| written files are evicted; a Bloom filter of the index | 20 to 200; on another set, with a larger heap, 170 to 800 | 2%; 24% | The kernel evicted the accounts before any other file. |
| huge pages count as used; evicted runs are read again at once | 320 to 1,400 | 14% | The state did not fit by a few percent, and each refill evicted another run. |
| direct writes; stored runs; 80 MB less in the testbed's own process | 50 to 240 | 0.7% | Searches of the index for clients, and about 50 major faults a second. |
| only missing pages are requested; a smaller heap meanwhile | 40 to 200 | 0.65% | The same. Few pages were missing, so this run hardly tested the change. In the 70 s after the burst a validator had 24 major faults a second. |

**The refresh had never protected a huge page.** [It relied on](large-state.md#keeping-the-records-cached) `MADV_POPULATE_READ`, which marks a small page as used, but for a huge one only sets a bit that `MADV_RANDOM` tells the kernel to ignore.
`/proc/kpageflags` showed 1 of 128 huge pages active after four passes, and all after two passes that read a byte of each. An evicted one returned in 512 reads of about 40 µs.

**My first refill made a real shortage worse.** It read every missing page, at up to 1 KiB per transfer. The budget is now 32 MiB and 32 bytes per transfer, which covers single evictions.
Beyond that, the search for missing pages tells the reads which ones to request; before, about half of the time went to requests for cached pages. A search takes 0.3 ms per 256 MiB.
While pages are missing, the heap may grow by 25% instead of 50%, which frees about 29 MB per validator in a burst.

The filter takes 1 byte per account, and about 4% of absent addresses pass it. The searches of execution had taken 1.5% of a machine. A preload of the index would have cost 360 MB per machine.

## Writes

A transfer writes about 360 bytes: its payload twice, an outcome, a seal, and the flushes. Allocating their pages took 3.5 µs each on the testbed, with or without eviction, and 0.3 µs on the development machine.

On a shared core, writes of 128 KiB and more now use `O_DIRECT`, except for their first and last page. Relative to the time of the signatures, the log, the blocks, the records and their eviction fell from 0.167 to 0.092, in two runs on the same machines with a limit of 64 KiB. The higher limit, which has not run there, leaves the small rounds of the main job unchanged.
The writer then waits for the device. Other validators use that time, but a core of its own would lose it, so such a node writes as before. Syncs are unchanged.

Writing a payload once was not built. The log must hold it before a vote, and the block store only if it becomes final; a reference would tie the rotation of the log to pruning, for under 1% of a machine.

## User time

`BenchmarkExecution` with five ledgers of 8 million accounts and blocks of 3,000, on one core of a busy Zen 4 VM, without AVX-512. Equal code differs by 10% between runs, so each pair ran side by side.

| change | own gain |
| --- | --- |
| An overlay's four slots share a cache line, and it grows in two steps; a checksum without the library's dispatch; a radix sort in the flush; a rarer `mincore`; and the next row | 2.03 to 1.78 µs per transfer, in one pair |
| The replay set loads 16 pages ahead of an insertion, estimates a page's index, and uses huge pages | `BenchmarkSteadyState`, two pairs: 0.34 and 0.31 to 0.26 and 0.25 µs per id at 22,000/s; with spread expiries, as in a backlog, 1.42 and 1.31 to 0.83 and 1.10 |
| Evicting a flush's replay set and levels | Their writing fell from 5.4 to 2.0% of the benchmark. |
| [Stored runs](../bugs/new-accounts-exceeded-the-memory-figure.md) | They cost 3% of the benchmark, and with the rest take its live heap from 90 to 35 MiB. |

**All changes together took 2.17, 1.91 and 2.09 µs against 2.24, 1.99 and 2.18 before them,** in three pairs: only 4% less. The stored runs and the earlier end of a flush, which sends more reads to the files, trade most of the gain for memory and a shorter start.

Five real validators on one core at about 13,000/s spent 19.1% of it on these parts before, and 14.4% after the first two rows and the filter, in one run each. The second run ordered 11% less, so that is 15 to 25%.

What failed:

- **Prefetch instructions a few items ahead, so that hashing and probing would hide the misses.** The benchmark took 2.10 instead of 2.07 µs, with the new overlay. A prefetch that misses the TLB blocks retirement for 120 ns and more, so only a loop of nothing else overlaps them.
- **Loading an overlay's next line if the first is full.** The time only moved from the probe to the loads.
- **A preload in huge pages.** Five starts took 11 to 16 s instead of 7 to 11. The VM returns free blocks of 2 MiB to its host, and their first use costs 11 µs per 4 KiB.

| one cold random load in a loop of independent ones, ns | in 2 MiB | 32 MiB | 512 MiB |
| --- | --- | --- | --- |
| small pages | 16 | 50 | 84 |
| huge pages | 11 | 18 | 41 |

## A start

Five validators on one core, with an empty page cache, 8 million accounts and 480,000 transfers to replay, opened their stores in 10.1 to 12.1 s. A replay now waits for the preload instead of racing it page by page: 8.6 to 9.8 s, in alternating runs.
The replay is 55% of that, the preload and the filter 19%, and loading the replay set and the levels 6%.

A flush without a snapshot now ends when the next overlay is 35% full instead of 75%, and one starts after 500,000 transfers if they took 30 s. By calculation, the longest replay at 15,000/s falls from 1.75 million transfers to 675,000.
On the testbed a start after 20 s of a burst took 6.3 s in the median, with 1 million accounts. No flush falls in so short a burst.

## What stands in the way

In the fourth run of the first table these parts took 18.7% of a machine at 13,000/s: execution 4.3, decoding 4.0, the state root 2.2, applying 1.9, flushes 1.3, and about 0.9 each for the outcome tree, its records, the log and the transfer index.
SHA-256 takes over 2 of those points, and the formats fix it. Most of the rest waits for memory: a transfer has about five random accesses at the prices above, and a block's entries exceed the second-level cache.
With few validators, each one searches the index for many clients. That took 7% of a machine in `overload-recovery`, where the index does not fit beside the accounts.
