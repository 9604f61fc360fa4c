# Root sums: signature checks without square roots

## Problem

In `burst-wide` with AVX2, the signatures of blocks took 19% of each machine. Nearly half of that was square roots: one for each R, and one for each key that the [hints](slow-machine-cost.md#signatures) lack.

## Counted limit

Per signature, for a block of 4,000 from 8 million Zipf-distributed senders, which has 0.65 distinct keys per transfer. AVX2 counts vector operations at four a cycle. IFMA counts the multiplier's at one a cycle, and the hash's at two, as on Zen 4.

| cycles | AVX2 before | AVX2 | IFMA before | IFMA |
| --- | ---: | ---: | ---: | ---: |
| 28.8 bucket additions | 2,410 | 2,210 | 1,410 | 1,410 |
| 2 additions to sum the buckets | 200 | 200 | 130 | 130 |
| 1.37 square roots, or 1.65 recoveries | 2,990 | 390 | 1,770 | 220 |
| SHA-512 | 290 | 290 | 150 | 150 |
| limit at 3.2 GHz, µs | 1.84 | 0.97 | 1.08 | 0.60 |
| measured, on a loaded Zen 4 VM, µs | 3.4 | 2.05 | 1.8 | 1.2 |

## Design

The leader adds the sum of four points' roots to the payload, which is 8 bytes per point, for every R and each distinct key. A validator knows the four squares, so it solves for each x with 19 multiplications and one shared inversion.
`simd/rootsums.go` has the format, and `simd/rootsums_amd64.go` the algebra.

- **Sums change no verdict.** Each recovered point must satisfy the curve equation and its sign bit, or it gets its square root. Wrong sums make a block cost up to 1.24 times what it did before. A client can spoil only the sums that hold its own points.
- **They are in the payload,** as its version 3, so the broadcast, the log and catch-up need no change. A block of an earlier rules version with such a payload is invalid. The cost is 16% more bytes in transit and in the block store.
- **They are optional.** They take only the space that the block's limit leaves, and the pool's window does not count them. A payload of under 96 transfers has none. Neither has a part, the payload of a validator that is a quorum alone, or that of a leader with the portable verifier.
- **The leader reuses its own checks.** The pool's verifier stores each R's x among the hints, which adds 4 to 13% to a large batch. The sums then take 0.4 to 0.6 µs per transfer of the leader's build.
- **A block is one batch,** now up to 24,576 signatures. A node with several processors splits it, and then uses only the sums of the R points.

Separately, the AVX2 kernels keep buckets and terms as centered floats, leave a bucket's Z uncarried, and fold the conversion's anchor into the carry.
A bucket addition has 1,230 operations instead of 1,341, and a squaring 117 instead of 122. The generator proves the new ranges, and `TestBucketKernelsAtLimbBoundaries` compares them with math/big.

## Result

Old and new code checked the same blocks in turn, each with cold first- and second-level caches. A cell is the time relative to the old code: the median of 40 to 200 blocks, with the range of three runs. `BenchmarkBlock` has the workload.

| transfers | bytes per transfer | AVX2, old µs | without sums | with sums | wrong sums | IFMA, old µs | without sums | with sums | wrong sums |
| ---: | ---: | ---: | --- | --- | --- | ---: | --- | --- | --- |
| 250 | 14.2 | 5.0 | 0.98 to 1.00 | 0.72 to 0.73 | 1.12 to 1.14 | 2.8 | 1.01 to 1.02 | 0.74 to 0.77 | 1.11 to 1.15 |
| 1,000 | 13.7 | 3.9 | 0.98 to 0.99 | 0.65 to 0.66 | 1.16 to 1.20 | 2.1 | 1.01 to 1.02 | 0.69 to 0.70 | 1.16 to 1.21 |
| 4,000 | 13.2 | 3.4 | 0.98 | 0.59 to 0.60 | 1.18 to 1.21 | 1.8 | 1.02 | 0.65 to 0.66 | 1.20 to 1.23 |
| 12,000 | 12.7 | 3.3 | 0.96 | 0.57 | 1.15 to 1.17 | 1.8 | 1.00 to 1.01 | 0.63 to 0.64 | 1.21 to 1.24 |

A batch of 280 units takes 0.96 to 0.99 of its time with AVX2, and the same with IFMA. Prefetching the points in both passes of the recovery is about 0.1 µs of the gain at 12,000.

On the testbed with AVX2, the check of blocks took 24 and 25 times the samples of the hash kernel before, and 17 times in three runs with sums alone: 32% less.
With 26,000/s offered to one set of machines, one run each, the build with sums alone finalized 11,200/s. ec101492 finalized 9,900/s, and another build without sums 9,800/s. The clients fell behind their schedule in that overload.

## What failed

| attempt | result |
| --- | --- |
| Terms sorted by digit, with prefix sums instead of buckets, windows of 9 bits, and randomizers of six digits at random positions | The additions took 15 to 24% less, but sorting and copying took 0.25 to 0.29 µs per signature. By one profile each, it was 5 to 7% slower at 4,000, and equal at 12,000. |
| A multiplication by 19 with VPMULUDQ and VPMULLD, 3% fewer operations | 42.2 instead of 41.8 ns per bucket addition |
| Prefetching signatures and keys for the hash and the recovery | The samples moved to the prefetches, as [before](user-time.md#what-failed). |

## Not built

| idea | estimate |
| --- | --- |
| Affine additions on the Weierstrass form | 1,040 operations instead of 1,230, which the sorting and the inversions would consume, and exceptional cases that a client can cause |
| Windows of 9 bits in the lanes, for AVX2 | 4% of the check from 8,000 transfers on, and none below 4,000 |
| Sums of two roots, or of eight | Two save 0.1 µs per transfer for twice the bytes. Eight need about 80 multiplications per point. |
| Sums for the units of a proposal | A fifth of their check, or 1.3% of a machine in `fork-bomb`, for a new field in the proposal |
| Sums in parts | The same gain for a network that streams. A join would have to allow for the bytes that it drops. |

## What stands in the way

Bucket additions are now two-thirds of the check. A random combination needs 253 + 62 scalar bits for a signature with its own key, and an addition consumes 8 of them.
