# A sustained overload exceeded 256 MiB

**Found by** runs of `overload`, and of `burst-wide` with 8 million accounts: one or two of 300 validators peaked at 257 to 266 MiB after about 45 s. An independent test of the core saw 276 MiB with mixed verifiers.

**Cause.** Resident memory is the Go runtime's, the replay set's and 25 MiB of the executable. Sampled four times a second, the first two explained the anonymous memory at every peak (at most 2 MiB were unexplained).
They share 216 MiB, which gives the plateau of 234 to 241 MiB in those runs. But the runtime's limit does not fall below 1.15 times the live heap and 24 MiB, so a live heap above about 135 MiB leaves that budget.
From about 168 MiB the collector never stops, whatever is allocated meanwhile counts as live, and both memory and throughput get worse.

The largest part of the live heap, 22 to 29 MB, was the recent changes. Their 128 runs [left the heap](new-accounts-exceeded-the-memory-figure.md) only at 128 KiB each, and a flush retains an earlier version.

**Wrong guess.** The heap's huge pages can be resident while the runtime counts them as released. That reached 12 MiB, but only far below the limit.

**Fix.** A run leaves the heap at 32 KiB. Its file is page cache, which the kernel can reclaim.

**Rerun.** Four validators with 8 million accounts shared four cores with their clients. A ballast in the heap stood for the state of a large network. Each row is one run.
Other jobs loaded the machine, and in the first two pairs more so before the fix.

| ballast, offered rate | build | peak live heap, MiB | peak resident, MiB | final per second |
| --- | --- | --- | --- | --- |
| 40 MiB, 30,000/s | before | 155 | 245 | 26,800 |
| | after | 137 | 241 | 28,400 |
| 55 MiB, 36,000/s | before | 266 | 351 | 28,500 |
| | after | 169 | 254 | 35,300 |
| the same, in the other order | before | 235 | 312 | 25,900 |
| | after | 259 | 304 | 26,100 |

So the fix adds a margin of about 18 MiB, and sets no bound. In three of the four runs with 55 MiB, one of them after the fix, the collector ran continuously and the throughput halved.

At 300 validators on faster machines, `burst-wide` then peaked at 220 MiB without a backlog. At twice its rate, the network ordered 17,700 a second, and 55 validators exceeded the figure, by up to 16 MiB.

**Cost.** A block writes a temporary file from about 210,000 changed accounts in a snapshot interval, instead of 840,000. That took 1.2% and 4.9% of a validator's CPU time in two profiles at up to 31 blocks a second,
and so up to 1 ms per block, mostly for the file's creation. A saturated network has fewer blocks.

**What remains.** Nothing reduces the admitted load when the live heap nears the limit. A limit that follows the live heap beyond `runtime.memory_limit` might keep the throughput, but not the figure; it was not tried.
The replay set takes 37 bytes per transfer of an expiry window, so above about 35,000 transfers a second it can outgrow the figure. Every transfer searches it at a random position, so in a file it would stay resident too. That was not built.

**Tests.** `TestRecentChangesOfABurstStayWithinTheirHeapBudget` counts 8.5 MB at the peak, and 25.7 MB without the fix. `TestMemoryLimitLeavesRoomForTheReplaySetAndTheExecutable` adds up the budget for the measured live heaps,
and `TestKnownIssueReplaySetOfAFastNetworkExceedsTheMemoryFigure` does so at 50,000 a second.
