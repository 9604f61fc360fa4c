# A validator's time in user mode

## Problem

In the [burst](where-the-time-goes.md) the machines are busy, and five validators take 44% of a slow core (Zen 4) in user mode; in `fork-bomb`, 30%. The aim was a third less.
**The changes below remove 6%.**

| share of the user time, `perf` on 56 machines | `burst` | `fork-bomb` |
| --- | ---: | ---: |
| signatures: bucket additions / square roots / the rest | 18% / 14% / 10% | 20% / 8% / 7% |
| the Go runtime: allocation, collection, copies, maps | 18% | 22% |
| ledger, replay set, state root and SHA-256 | 20% | 9% |
| consensus | 1.5% | 11% |

No other function exceeds 3%. Signatures took 14 µs per transfer and machine, which is what the limit allows them.

## Method

Eleven validators ran 8,000 transfers/s in blocks of about 2,200, with 1 million accounts, on a Zen 4 VM whose other cores were busy. One took most submissions. The other ten
shared two cores, each with a 300th of the submissions, and alternated between two executables. `perf` sampled them for 36 s, once the replay set had its steady size. Samples of the API and of leading do not count.
With one executable per core, equal code differed by up to 6%.

## Result

Three runs, with the executables swapped in the second:

| samples | before | after | change |
| --- | --- | --- | --- |
| signatures | 5,877, 5,926, 6,054 | 5,662, 5,757, 5,853 | -3% |
| other user time | 11,206, 11,621, 11,930 | 10,410, 10,793, 11,089 | -7% |
| collections in 40 s | 7, 6, 6 | 3, 3, 3 | |

| change | own gain, in shares of the user time | measured by |
| --- | --- | --- |
| A payload keeps its ids in one array, which the outcome tree, the pool and the block cache share | 1.6% | samples of those functions in one run |
| A bit filter before the pool's and the waiters' map look-up for each entry of a block | 0.6% | the same |
| One search per expiry for the replay set's bucket | 0.6% | the same |
| The heap profile samples every 4 MiB instead of 512 KiB | 0.6% | the same |
| Hints and index buckets are loaded by loops that do nothing else | 0.7% and 0.4% | the same |
| A heap goal of 128 MiB instead of 96 | half the collections, which were 2 to 3% | the table above |
| Four multiples of each validator key instead of two | 8% of a batch of 300 units, 11% of 16, 18% of 4 | `BenchmarkVerifyAll`, medians of seven runs |
| An era change clones no certificate that is soon replaced, and encodes into buffers of the right size | up to 11% of the allocation in `fork-bomb` | their shares in the testbed's heap profiles; not measured again |

The larger heap costs 32 MiB while the live heap is below 64 MiB, and nothing above 85. On the testbed the peak was 180 to 193 MiB in `fork-bomb`, and 201 to 206 in the burst.

Faulting that heap in at once was 57% of all CPU time in the first seconds of a mass start. It now begins after the node has caught up, and takes 2 MiB every 150 ms.
`MADV_POPULATE_WRITE` changes no content, so the memory is already free for the runtime meanwhile.

## Memory in an overload

A full run of `overload` on fast machines (Zen 5) ordered 20,400/s. The median validator held 241 MiB, and three that lagged held 257 to 297, above the cap of 256.
Four heap profiles had a live heap of 140 to 180 MB, so the collector ran against the limit of 192 MiB, and took 11% of the CPU time. A shorter run ordered 26,000/s.

| cause | size | change |
| --- | --- | --- |
| Each peer's datagram reader retained its last datagram while it waited. | 20 MB, and 7 in `fork-bomb` | It drops the reference. |
| The 16 cached blocks kept their outcome trees. | 11 MB | Only the latest four keep them once the cache is over its capacity. |
| A lagging validator decoded and logged up to 16 fetched payloads ahead, and further ones before it executed any. | 31 MB in the one lagging validator's profile | It decodes at most 3 MiB ahead of a missing payload or of the execution. |
| Above 120 MiB of live heap, the replay set no longer lowered the runtime's limit. | 26 MiB at 20,000/s | Both now share 9/8 of the limit, down to 1.15 times the live heap plus 24 MiB for the runtime. |

The third cause is inferred from that profile. In one local run each, a validator that was paused for 4 s peaked at 77 MB of live heap before and 65 after. With a limit of one byte, 200 simulator runs of three suites stayed live.
Heap profiles overstate what a process allocates before it sets the sampling rate, by about 14 MB here.

## What failed

| attempt | result |
| --- | --- |
| Profile-guided optimization, from 30 profiles of the testbed | 1% less in the network above, which is within its noise, for 110 more CPU seconds per clean build. The hot code is assembly or waits for memory. |
| A list scheduler that interleaves the multiplier's instructions with the additions of the IFMA kernels | A bucket addition took 23.8 instead of 24.1 ns per lane. A multiplication already takes 59 cycles for its 56 instructions on the one multiplier. |
| Prefetch instructions for signatures, keys and hints during the square roots | The samples moved to those instructions. A plain loop of loads worked for the hints. |
| Huge pages for the whole heap and the hints | 1% relative to the signatures' arithmetic, within the noise |
| A varint decoder without branches | 988 instead of 688 samples |
| Integer sums instead of modular arithmetic in the portable verifier | Large batches had equal best times, and 13 to 15% lower medians. Batches of 300 and 400 were up to 7% slower. |

We had expected whole passes to be redundant. A follower decodes, hashes and executes each transfer once, and a final block reuses all of its speculation.
We also looked for periodic work that hits all validators together. In the testbed's timelines only the era change does. A collection lasted 21 to 57 ms, once in 5 s.

## What stands in the way

- **Signatures** are bound by the multiplier: a squaring takes 44 cycles for 36 of its instructions, and a bucket addition 580 for 393. A random combination needs 253 + 64 scalar bits per signature with its own key.
- **The rest** is bound by cold memory. Even a loop of only independent loads took about 20 ns per cache line, and every remaining pass over a block costs one to three lines per transfer.
- Sending sums of x coordinates would remove the square roots of R, 4.6 points of a slow core. Recovering them would cost 0.7, and their 8 bytes per transfer about 1.4, by the measured cost of a spare shard. That leaves 3% of a busy machine for a new payload format, so it was not built.

## The portable verifier

`rate-steps` needs about 4.3 µs per signature on this processor to carry 11,000/s, by interpolation between `avx2` (2.5 to 3 µs, 12,600/s) and `portable` (9 µs, 5,800/s).
**The square root of R alone takes 3.4 µs without vector instructions**, and the 27 bucket additions as much again.

| field arithmetic in Go, ns | squaring | multiplication |
| --- | ---: | ---: |
| five limbs of 51 bits | 17 to 26 | 26 to 35 |
| four words of 64 bits | 12 to 19 | 17 to 22 |
| filippo.io/edwards25519, with assembly | 13 | 22 |

So kernels in Go for the vector verifier's pipeline would take about 9 µs too. Assembly with MULX and ADX might reach 5.4 µs, but the processors that have those instructions have AVX2. The target stays missed: this version carried 7,900/s on fast machines.
