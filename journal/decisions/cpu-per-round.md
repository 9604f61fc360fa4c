# CPU time per round

## Problem

Five validators share a throttled core. A round took 75 ms at 3,000 transfers/s, and each validator spent about 5 ms on it,
so a tenth of CPU time is about a tenth of latency. The aim was 15 to 25%. **The changes below reach 10 to 13% by local
estimates; none was measured by itself on the testbed.**

The profiles of 8 testbed validators were flat: signatures 28%, system calls 14%, the HTTP servers about 13%, allocation and
collection 10%, and nothing else above 3%. The largest removable item was in no profile.

## Method

The machine had a load average of 50 to 90 on 32 cores and no instruction counters. So the variants ran **inside one network**:
`steady` with 25 to 28 validators on 8 cores, `GOMAXPROCS=1` and `consensus.min_round=75ms`, where `--bulrush` named a script
that chose the executable by the validator's index. Each thread's time and time slices came from `/proc/PID/task/*/schedstat`.

- Clients prefer some entry nodes, so equal validators differ by up to a factor of two. A regression on each validator's
  number of reads, over runs that rotate the assignment, has a standard error of 1 to 3%.
- An executable that ran in ten processes was twice measured at 5 to 8% less than a better one that ran in five. With equal
  groups the difference was 2 ± 3%. The probable cause is shared code in the caches, so groups must be equal.

## The runtime's monitor thread

With a timer slack of 1 ms ([round-latency.md](round-latency.md)) it still had half of a validator's context switches.

| slack of that thread alone | its time slices per second | its ms per second | the process's ms per second |
| --- | ---: | ---: | ---: |
| 1 ms | 224 | 6.1 | 64.5 |
| 4 ms | 151 | 4.3 | 59.1 |
| 10 ms | 105 | 3.0 | 55.8 |
| 50 ms | 35 | 1.0 | 55.8 |

These are medians of one run. Two series of five runs put 10 ms at 0.89 ± 0.03 and 0.91 ± 0.02 times the CPU time.

The cost: this thread preempts goroutines and takes the processor from a blocked system call, so on one core a background
sync can hold up the loop for two intervals. 10 ms is what the runtime backs off to by itself. Setting another thread's slack
needs `CAP_SYS_NICE`. A test checks the assumption that the monitor is the second thread.

An idle process's monitor sleeps until the next ordinary system call. Socket reads and writes never block, so they now bypass
the scheduler (`rawsocket`). That took the thread from about 105 to 57 time slices per second, and the process to 0.974 ± 0.011
and 0.981 ± 0.015 in two series. The cost: work that a message starts in an idle process is not preempted before the next file
operation or timer, which is at most 250 ms away.

## Smaller changes

| change | gain by itself | measured by |
| --- | --- | --- |
| Counting sort of a proof's signers; no map look-up for a repeated body | 379 to 387 µs down to 340 to 361, and 29 KB less, per round | `BenchmarkRound`, 300 validators, the advance step, three runs |
| Reused buffers for a column's ids, signatures and log record | down to 328 to 360 µs, and 29 KB less | the same |
| Entries recycled from 32 per block instead of 256 | at most 6% of the allocated bytes | their share in the testbed's heap profile; not measured again |
| The latest certificate written once a second instead of every round (**reverted**) | about 1.3% | 12/13 of its share in the testbed's profile; not measured again |
| A bit filter before the changes of speculated blocks | none at 1,300 transfers a block (1.0% with and without); 18 instead of 32 bytes per transfer | local profiles. On the testbed, with 5,700 a block, these searches took 4%. |

Together they measured 1.02 ± 0.03 at 26 validators, where columns and certificates are a twelfth of their real size.

The certificate change (dca5dfb, reverted in 1af44d1) was wrong. We assumed that a restarted validator builds the newer
certificates again from its log, but it does so only once it has a quorum. After a kill, it could not prove up to a second of the
results that it had reported. The simulator missed that, and `TestTransferCommandReportsWhatWasPaid` found it in some runs.

## What did not help

- **Profile-guided optimization**: 0.95 ± 0.04 and 1.02 ± 0.02, for two more CPU-minutes per clean build.
- **The key tables do not lose much to cache misses**, as we had assumed. A bundle is 1,800 vector additions, or 216 µs with warm
  caches, and the profile shows 280 µs. A batch of 230 transfers costs more per signature than a large one because it has
  three windows per lane instead of two, and fewer repeated keys.
- **The index workers** already wake only every 0.5 to 1 s.

Not built: 64-bit randomizers would save a sixth to a quarter of the bucket additions, about 2 to 3% of the CPU time, and let
a bad batch pass with a probability of 2^-64.

## Memory after a restart

A validator that restarted under load reached 190 to 200 MiB where the others had 130. We suspected the catch-up buffers, but
`GODEBUG=gctrace=1` showed a live heap of at most 41 MB. Both causes were in the constant heap goal:

1. The prefaulted block is contiguous, so it comes on top of the pages that the log replay has used.
2. The percentage is updated only after a sweep. One computed for 8 MB of live heap applied to 30 MB, and the heap grew to 164 MB.

The runtime's soft limit now stays 40 MiB above the goal, which bounds both. With 150 local validators, 8 hostile and 8 in a crash
loop, the peak fell from 178 to 134 MiB (one run each), where a first start has about 122. Prefaulting at 10 instead of
0 percent, to avoid up to 15 back-to-back collections, gave 138 MiB and added 5 MiB to every first start. It was dropped.
