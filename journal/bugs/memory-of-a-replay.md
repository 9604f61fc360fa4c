# A restart on saturated cores exceeded 256 MiB

**Found by** the testbed, in `burst --duration 90s` with 300 validators on one saturated 32-core machine, at commit d773973.

**Measured in that run.** A validator of the crash loop restarted at 47.4 s and had opened its stores at about 53 s.
It had 121 MiB resident at 49.2 s, 266 MiB at 53.6 s, 200 MiB at 55.5 s and 102 MiB at 57.3 s, before it executed any new block.
The 250 validators of the group `honest` reached at most 182 MiB. `GOMAXPROCS` was 32. That process left no profile, metrics or collector trace.

**Measured afterwards.** We took a home of a chain with 4 validators and 360,000 transfers, gave it a ledger and indexes that were copied from a running node, and started it without peers.
Alone, it allocated 405 MiB and peaked at 76 MiB. Of those allocations, 43% came from `replayBlocks`, 40% from indexing the same blocks and 8% from reading the write-ahead log.
We then started 20 copies at once on two cores with `GODEBUG=gctrace=1`, one run per row. The peak is `VmHWM`, which includes mapped files.

| setting | peak resident memory | each copy's largest heap growth within one collection |
| --- | --- | --- |
| `GOMAXPROCS=32` | 173 to 244 MiB | 52 to 144 MiB |
| the same with `GOGC=100`, so without the constant heap goal | 133 to 236 MiB | 32 to 126 MiB |
| `GOMAXPROCS=2` | 126 to 163 MiB | 4 to 39 MiB |

In one collection of 0.7 s, the heap grew from 79 to 215 MiB without any assist time, and the next collection found 24 MiB live.
No copy reached 256 MiB, nor did any of 30 in another run (at most 231 MiB).

**Inferred cause.** A start executes and indexes again the blocks since the last flush, and allocates new buffers for each. Only the garbage collector limits that memory.
On saturated cores its threads wait, so one collection lasts for much of the replay, and the heap exceeds the soft limit.
Probably the runtime's CPU limiter has disabled the assists that would slow the replay: it was enabled in most runs of a synthetic allocator on such cores, but we did not read it in a node.
That the 266 MiB had this cause is inferred from their timing and their decline.

**Fix.** Before the replay executes a block, and before an index reads one that is not among the latest, the node compares its heap with 96 MiB and with 1.5 times the live heap.
Above both, it waits for a collection. Reused buffers would have lowered the allocations, but not bounded them.

**Rerun.** We started 20 copies of a killed home with 604,000 transfers on two cores with `GOMAXPROCS=32`, twice per cell, on a busy machine. The run with 300 validators was not repeated.

| peak resident memory | before | after |
| --- | --- | --- |
| as killed | 125 to 155 MiB | 120 to 144 MiB |
| without `data/index` | 134 to 214 MiB | 124 to 148 MiB |

The first run of each cell "after" lacked the mutex that stops all indexes during the collection.

**Cost.** Two runtime metrics are read per block. The 20 copies took 11 to 20 s to open, against 9 to 18 s before, under varying load of the machine.

**Test.** `TestReplayLimitsTheHeapWithoutAutomaticCollections` disables the collector and samples the heap at each read of a block.
With the fix, execution and indexing peak at about 75 and 65 MiB, and without it at 203 and 299 MiB. It replaces an expected failure that counted all allocations, which this fix does not lower.
