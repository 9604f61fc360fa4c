# The cost of a transfer at full load

## Problem

With five validators on a core and 15,000 transfers/s, a validator spent about 70 ms on a block of 8,192 transfers, or 8.6 µs each. The target
was 5 µs. Shares of the validators' samples in `perf` on all 60 machines, during the first seconds of such a burst:

| work | share |
| --- | --- |
| signatures: bucket additions / square roots / the rest | 14.3% / 7.4% / about 8% |
| the kernel zeroing pages | 13.3% |
| garbage collection | about 3.5% |
| SHA-256 of ids and trees | 2.2% |
| the overlay's hash table | 2.4% |
| Go maps, largely the pool's scans of unexecuted blocks | 2% |

Nothing else reached 2%. So the changes below can remove about a fifth, and **not the 42% that the target needs**.

The zeroing is really the host's page faults. The guest reports free blocks of 2 MiB to the host, which takes them away, and the next touch
of such a block took 8.6 ms instead of 0.09. There were two sources. The heap grew from 43 to 106 MB when the burst began. And `pwrite` to the
log and the block store was 11% of the Go profile, although the copy itself was 0.2%.

## Changes

All measurements are from a 32-core AMD EPYC (Zen 5) VM at a load of 30 to 100, with old and new running at the same time, three times each unless stated.
None is from the testbed's machines.

| change | measure | before | after |
| --- | --- | --- | --- |
| Prefetch the next 16 points in the bucket loop | CPU ns per signature; 8,500 Zipf, cold caches | 1,701, 1,683, 1,429 | 1,534, 1,540, 1,365 |
| One batch per block, not three, on top of that | the same | 1,534, 1,540, 1,365 | 1,482, 1,472, 1,297 |
| Constant heap goal | collections in 25 s; 5 validators, 4,000/s | 22 to 27 | 2 or 3 |
| Huge pages for the heap | minor faults of a validator, with the constant goal | 29,200 to 30,400 | 4,600 to 5,000 |
| Evict written pages | cached MiB of the log and the block store | all that was written | 4 or 5 of 17 to 19 |
| Reuse decoded entries | allocated bytes per transfer, `BenchmarkFollower` with blocks of 8,000 | 264 | 83 |
| No copy of the payload's log record | the same, by construction | 78 | 0 |
| Proofs use the ledger's outcome tree | SHA-256 blocks per transfer at an entry node, by construction | 8 | 5 |
| Bit filter before the pool's sender map | CPU ms per round; 100 senders, 3 full blocks | 0.53, 0.47, 1.07 | 0.53, 0.40, 0.40 |
| That filter, and an array for the leader's early nonces | CPU ms per `BuildPayload` of 8,100, without signatures | 7.1, 7.3, 9.1 | 5.7, 6.9, 8.1 |

The last five are worth 1% or less each. Reusing entries did not change the benchmark's CPU time (0.90 to 0.97 µs before, 0.89 to 1.00 after);
it only postpones collections.

All changes together, in four runs of five validators pinned to one core, at 15,000/s for 25 s with 1 million accounts. Each node serves a fifth of the
clients there, so the API weighs far more than at 300 validators. Other jobs shared the cores, and three runs of each version were saturated.

| per validator | before | after |
| --- | --- | --- |
| CPU µs per transfer | 10.1, 9.9, 10.3, 10.1 | 10.0, 9.2, 8.9, 8.7 |
| allocated bytes per transfer | 2,130 to 2,330 | 1,870 to 2,030 |
| collections | 28 to 48 | 10 to 12 |
| minor faults, with the start | 20,000 to 37,000 | 4,700 to 17,400 |
| peak memory, MiB | 74, 141, 143, 146 | 122, 136, 135, 136 |
| p99, s | 0.7, 10.0, 5.8, 18.0 | 0.3, 2.8, 2.7, 2.7 |

At 4,000/s, with small blocks, there was no gain: 23.7 to 26.8 µs before and 24.2 to 28.3 after. Three runs at 10,000/s were starved by other jobs and are void.

## The heap

The goal is 96 MiB, or 1.5 times the live heap if that is more. At 300 validators the live heap was about 41 MiB in `steady`, 52 in `burst` and 71 in `fork-bomb`,
so the default goals were 82, 104 and 142 MiB, and they now compute to 96, 96 and 107. The price: collections are more frequent above 48 MiB of live heap,
and a validator of a small network holds 120 MiB instead of 50.

| option | result |
| --- | --- |
| Constant goal, small pages | 2.2 times the faults of the default, because the heap is larger. |
| Huge pages, touched on demand | Landed first. In 6 of 9 runs p99 exceeded 1 s, against none of 6 of the old version beside them; the slow seconds examined were those in which the heap grew. Later the old version had such runs too, so part of this may be noise. |
| Prefault with 1 MiB garbage allocations | Only 60 to 70 MiB were resident when the load began. |
| Prefault one allocation, and collect it at 0 percent | Chosen. Resident memory stayed within 118 to 122 MiB; the start took up to 0.3 s longer. |

## The page cache

A loop that appends 650 KB and syncs took 0.70 to 0.73 ms of CPU per append without eviction and 0.79 to 0.83 with it, on the machine above, where
the free pages were evidently still backed. On the testbed the same bytes cost an estimated 2.4 ms. So eviction **costs 0.1 ms per append where pages are cheap,
and its gain is a prediction**: about 7% of a validator's time. Older blocks are now read from the disk, except on an archive node.

`O_DIRECT` would also avoid the copy, but the log's unsynced marker would become a second device write. It was not built.

## Wrong guesses

- **The buckets miss the cache.** The testbed's samples by instruction put about 22% of the bucket loop on loading the *points*, and half of that on the buckets.
  Prefetching the next buckets lost up to 2%, as it did [before](vector-verifier.md#options-measured).
- **A larger batch is faster.** Without the prefetch it was not (1,715, 1,637, 1,428 ns), because its points leave the second-level cache.
- **The overlay's probes miss a second cache line.** Prefetching it changed nothing (0.41 to 0.57 s without, 0.47 to 0.70 with).
- **The metrics scrape makes the hex strings.** The block stream does. A scrape is 1.5% at 3,000/s, half of it reading `/proc`, and was left alone.

## Not built

| idea | estimate |
| --- | --- |
| Points sorted by bucket, with windows of 10 or 11 bits | 22% fewer additions, less the sorting: 3% of a validator, for a new kernel |
| A cache of 32,000 decompressed keys | 1.5%, less its own cache misses |
| One signature batch at the leader instead of four | 1 ms per block, but a forwarder's invalid signature would waste more |

A leader still allocates 6.9 MB per full block. Message buffers, shards and their hashers are now most of a follower's allocation.

## Settings of process memory and scheduling in 0.5.0

As of the commit "Record each change's gain in peak, and the new defaults".

| memory | rule |
| --- | --- |
| Go heap | Twice the live heap. On a shared core, the goal is 96 MiB or 2/3 of `runtime.memory_limit`, and at least 1.5 times the live heap; the node faults it in, and holds about 120 MiB. Setting `GOGC` turns this off. |
| page cache | Written pages are evicted, except the ends of the log and of each block segment. An archive evicts no blocks. |

| setting | when | needs |
| --- | --- | --- |
| a timer slack of 1 ms, for which the program executes itself again | at start | `/proc`, and its executable file |
| a timer slack of 10 ms for the Go runtime's monitor thread | at start | `CAP_SYS_NICE` |
| a time slice of 20 ms | always | Linux 6.12 |
| nice value raised by up to 10, while the node still gets a quarter of a core | until it first leaves `catching_up` | `CAP_SYS_NICE`, or `LimitNICE=+0` |
| nice value lowered by 19 | from the round before its turn as leader until its proposal | `CAP_SYS_NICE`, or `LimitNICE=-19` as in the shipped unit |
