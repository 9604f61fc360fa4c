# Silent nodes and short timeouts defeated the client's windows

**Found by** two tests that failed in some runs: `TestLatency/overload_with_the_hostile_mix` in 4 of 160, and `TestShortTimeoutsKeepAnOverloadedNodeUseful` in 2 of 3 under the race detector.

**Silent nodes.** In an overload, a sender that left a full node could enter an untried one with the initial window of 4,096. Silent nodes thus collected
more transfers than there were hedge tokens, and those then left at 100 a second. Our first guess, a hedge delay that feeds on hedged samples, was wrong.

| change | worst p99 of the model, s | runs |
| --- | --- | --- |
| none | 189 | 160 |
| A hedge that brings the result earns two tokens | 13.6 | 300 |
| And in an overload, a node without a result has the smallest window | 3.9 | 300 |

The second rule applies only once some transfer was final. Otherwise a stall kept every window small, and expiry took many queries.

**Short timeouts.** The window grew until the node's queue outlasted the timeout, fell to its minimum, and grew again. One node then delivered about a quarter of its capacity.
It now stops growing once the latency exceeds its minimum by a quarter of the time from the send to the timeout. The median of 48 runs is 99% of the capacity, and the worst 45%.
With the default timeout that limit is many seconds.

**On real processes,** three alternating runs of `peak` for 15 s with `avx2` ordered 162,500, 180,800 and 205,500/s before these changes, two of them with unfinished transfers.
Afterwards they ordered 200,000, 198,500 and 201,300/s, all final, with a p99 of 1.0 to 1.6 s. One run of 60 s each with IFMA still fell behind, at 150,000/s before and 107,000/s after.

**A crash of the race detector** (`CHECK failed: tsan_rtl.cpp:346`) ended one run of this package. It resembles the [shared timer context](due-timers-in-synctest.md), and
golang/go#78156 reports such failures in `synctest`. We did not reproduce it. `.ci/run` now gives the two tests with the most timers one processor under the race detector.
