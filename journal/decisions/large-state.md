# A state that exceeds the memory

## Problem

The p99 doubled at 10 million accounts, without a known cause, and 100 million had never run in a network. The testbed could not create such a state,
and recorded no page faults. Unless stated, figures are single runs on one core of a busy Intel Xeon (Emerald Rapids) VM whose memory holds the whole state.

## The testbed

It derived a key for every account, and the runner on every host kept every address: 320 MB at 10 million accounts, beside five validators that map 609 MiB
and hold 135 MiB each on a machine of 4 GiB. Now only the 2^20 busiest senders and those that do send have a key, and other addresses are hashes. The
traffic is unchanged. Limiting the senders to a million would have been simpler, but makes the state easier to cache.

## Changes

| change | measure | before | after |
| --- | --- | --- | --- |
| A snapshot hashes only changed leaves | CPU s per snapshot, 100 million accounts, 410,000 transfers per interval | 1.18 | 0.74 |
| The address set is saved | addresses that the first snapshot after a start reads and hashes, if any account was created | all: 15 s at 100 million | at most 65,536 |
| A radix sort for the index, and accounts in batches | CPU s to store the genesis of 100 million accounts | 48 | 24 |

Without the saved set, a restarted node would have waited for its first snapshot root: the work exceeds half an interval.

A leaf has 64 records, and a quarter of them change in such an interval, so that is the format's limit. The cost is now 1.8 µs per changed leaf, of which the
library's single-leaf kernel takes half. A kernel for 16 scattered leaves would save 0.3 s per interval, or 1% of a core, and was not built. A chunk in which a
third of the leaves change is hashed whole, as before, which is every chunk at 10 million accounts under load.

My first version scanned the whole overlay for changed leaves. That took the slowest block at 1 million accounts from 6 to 10 ms, at the same height on every
node. Counting a chunk's changes first restored it.

## Reads from the disk

The ledger requested pages with `MADV_WILLNEED` while batches of loads were slow. Reading that code showed three faults. A preemption looks like a slow batch,
and five validators on a core preempt each other all the time. The requests count toward the batch's time, so they can keep themselves on. And each flush reset the estimate.

Now one read in 256 asks `mincore`. After a miss, a block's addresses and records are all requested when its payload is decoded, so the records
arrive during the vote. A table of the last 32,768 requested pages spares busy accounts the system call.

That table assumes a page cache far above its 128 MiB. `BenchmarkLedger` with `cache=bounded` at 10 million accounts evicts everything after 200 MB, and there a transfer now takes
38 to 48 µs instead of 24 to 27 (three alternating runs). A table of 2,048 pages gives 22 to 26. I kept the size that ran on the real machines, whose cache holds 3 GB.

## The cause on real machines

Two runs on VMs of one core and 4 GiB, before the changes above to snapshots and reads:

| scenario | p99 ms | with 1 million accounts | finding |
| --- | --- | --- | --- |
| `large-state` | 12,556; 400 to 600 without the first 20 s, in which nodes still stored the genesis | 428 | Under one major fault per second. The page cache had 3.06 GB, about what five validators map. The requests stayed on and took 8% of the machine. A leader prepared and built a block in 27 ms instead of 3.5, nearly all index look-ups. |
| `national-state` | 9,666 | 173 | 170 to 360 ms until the first snapshot, whose scan of all records evicted the working set. The requests took 60% of a validator's CPU. |

So a forwarded batch now carries the account indexes that its sender found. The receiver compares each with the stored address and searches the index only on a mismatch, so a false hint costs one read.
A restore at 10 million accounts after 690,000 transfers fetches 5 MB, and takes 0.4 CPU s for server and client together (`BenchmarkRestore`). It does not explain a storm of 157 s.
The accounts file of the genesis, 40 bytes per account, is evicted from the page cache once it is read.

## Results on real machines

One run each, with hints, the leaf cache and sampled requests. Both targets are missed.

| scenario | p50, p99 ms | with 1 million accounts | ratio of the p99 | target |
| --- | --- | --- | --- | --- |
| `national-state`, 100 s | 127, 467; before 4,580, 9,666 | 100, 190 | 2.5 | 1.5 |
| `large-state`, 70 s | 293, 1,094 | 190, 451, on other machines | 2.4 | 1.25 |

In `national-state` a validator reads 33 MiB/s, and `madvise` takes 41% of its CPU time. The p99 of a second is mostly 115 to 250 ms between snapshots, and 220 to 820 during their
flushes, which read the changed leaves again. The kernel has evicted those, because it ignores the use of pages mapped with `MADV_RANDOM`. Without that advice a fault
reads up to 8 MiB, so I kept it. Hashing a leaf soon after its change would avoid the second read; it is not built. The peak memory was 272 MiB.

In `large-state` the page cache was full at 3.02 GB, and five states take 3.07. The first 20 s read back addresses and records. I inferred that the index displaced them, since it
is written last. Only nodes with clients search it, so a large index now leaves the page cache after the genesis and is not preloaded. The run above precedes that change.

## Keeping the records cached

A later run of `large-state` with that change had a p99 of 816 ms, and runs with 1 million accounts on the same slow machines had 700 and 1,087. With the changes below it had 931 ms against 838, though one host left no record.
`national-state` has no run on real machines since. The figures below are from a busy AMD EPYC (Zen 5) VM, with the process in a memory cgroup.

The cgroup's counters confirmed the suspicion: 3,220 MB were inactive and 3 MB active, so the kernel evicted first in, first out. The best static choice is the records. A page has 248 of them
or 113 addresses, 100 million take 1.65 GB, and a snapshot reads the changed ones again.

I compared policies on a ledger of a quarter of the size: 25 million accounts, 100 transfers per block, 870 MB of memory, 5,120 blocks, one run each.

| policy | pages read per transfer, for each 512 blocks |
| --- | --- |
| before | 0.44 to 1.01; the highest at the start and in flushes |
| no `MADV_RANDOM` | 0.9 to 228: each fault that no request preceded reads 8 MiB and evicts as much |
| the records are read at the start | 0.41 to 0.56, and 1.67 in the flush after their turn to be evicted |
| also no `MADV_RANDOM` for the records | 0.41 to 0.52, but with the danger of the second row once they do not fit |
| **the records are read at the start, and blocks mark them as used** (4,096 blocks) | 0.41 to 0.52 |

`MADV_POPULATE_READ` counts as a use even under `MADV_RANDOM`. Each block applies it to the cached pages of a part of the files, so it reads nothing and needs no estimate of the memory. A pass costs about 0.5 µs per
small page. My first period of 256 blocks took 2 µs per transfer; it is now 1,024 blocks, and shorter only while addresses miss. A state of up to 1 GiB is marked whole, since new files displaced its busiest pages too.

Three alternating runs with 900 MB and 4,096 blocks, and one with 450 MB, which the records nearly fill:

| | before | after |
| --- | --- | --- |
| pages read per transfer, 900 MB | 0.58 in each run | 0.41 in each run |
| CPU µs per transfer | 29, 27, 23 | 21, 18, 20 |
| pages read per transfer in a flush, 450 MB | 2.0 to 2.1 | 1.8 |

Two smaller changes are part of "after", and were not timed apart. Addresses and records have separate estimates of misses, so cached records cost no request.
The table of requested pages has 8,192 entries, because with less room for addresses the larger one named pages that were gone: 8,000 major faults per 512 blocks at 450 MB, against 800.

One real validator with 100 million accounts and 3.4 GB, which admits all 10,000 transfers a second itself and so searches the index four times as often as in the scenario, one run each.
"After" also lacks a repeated line that requested the pages of a payload twice.

| | before | after |
| --- | --- | --- |
| p50, ms | 3,842 | 60 |
| p99, ms | 6,297 | 1,146; per second 65 to 208 in the first 86 s, which include three snapshots |
| first start, s | 232 | 82 |

In the last 14 s it fell behind while its reads and its CPU use both dropped. Other programs shared the disk, and I did not find out whether they were the cause.

Four validators with a core, 1.85 GB and 50 million accounts each, on one shared disk, had a p50 of 102 ms and a p99 of 478 ms, against 90 and 173 ms with 1 million accounts. The p99 of a second was 115 to 195 ms in and
between the flushes of the first 78 s, with one exception. The rest of the tail is one period of 15 s in which the validators used less CPU time than usual. A validator read 0.7 pages per transfer, which took a quarter of its core.

The index got a third estimate after a run of `national`. There the memory held the state, but a large index is read on demand, and its misses turned on the requests for addresses:
`madvise` took 6% of a validator's CPU time in the burst.

What did not help, or was not built:

- Batches. A cold page costs 7 µs to request with `madvise`, with `process_madvise` and with `io_submit` alike, and about 25 µs with its reclaim and its mapping.
- Hashing a leaf at its change. A third of the leaves change again or are in a frozen overlay (estimate), and a quarter reach into a page that the transfer did not read.

### The first start

The index has 31-bit keys, so 100 million accounts collide 2.3 million times, and the check for duplicates read both addresses of each collision: two minutes of page faults.
New entries now carry 32 more bits of the hash until they are merged, and old entries are not compared again.

### Returning with 10 million accounts

`catch-up-storm-large --validators 14 --accounts 10000000`, with emulated sites, has one returning validator. It restored a snapshot, changed to a later one, rejected a hostile chunk,
executed the remaining blocks and voted after 3.3 s. With 51 of 300, the chunks are charged 1 GB in all, which 250 servers supply in 2.4 s. So I predict the time of `catch-up-storm-wide` plus about 5 s, and changed nothing.

## With samples of the kernel

A `national-state` run had a period of 25 s with a p99 of up to 6.4 s. The next run of that build sampled the disks, the page cache and the blocked threads of each validator, on VMs with Zen 4 cores. It had no such period:
p50 108 ms, p99 264 ms and at most 460 ms, which is 1.47 times the earlier 0.18 s with 1 million accounts. The figures below are of one validator.

| measure | value |
| --- | --- |
| disk reads | 5,600 to 6,000 a second at times, and mostly 8,000 to 11,000; 0.1 to 0.2 ms each |
| waiting for the disk | 0 to 4% of the time; no thread was blocked in reclaim |
| the core | 17 to 40% user, 21 to 46% kernel, 10 to 63% idle |
| `madvise` | 16% of the core. Over half is for addresses, and about a quarter for records. |
| a flush | about 10 more points of user time; execution never waited for one |

So neither snapshots nor writeback explain that period. Two bugs of that build can each turn a short stall into a long one: a validator [could not fetch the payloads that it had missed](../bugs/validator-served-as-an-observer.md),
and [a resend decoded a block](peak-rate.md#causes). That is a guess, since the period did not recur.

What stands in the way is the kernel's work per cold page. By the Zipf distribution, about a third of the accounts that transfers name are new to the run, and 4.5 GB of addresses and index share 1.7 GB.
Direct reads of 512 bytes, with a cache of single addresses, would avoid the reclaim and the mapping. By the figures above that saves at most a tenth of the core. It is not built.

`large-state` on Zen 5 machines had p50 157 ms and p99 412 ms. `fork-bomb` of that build had 138 and 317 ms on the same machines, and a p99 of 386 and 395 ms on two other sets. So the ratio is 1.3, or 1.07 against the median.
The states stay cached, and machines wait for the disk 0.4% of the time. They idle for 35% instead of 42%, and the kernel takes 4 of those 7 points.
