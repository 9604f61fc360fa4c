# The vectorized Ed25519 verifier

## Problem

At 15,000 transfers/s a validator has 13 µs per transfer for everything, and curve25519-voi needs 13 to 21 µs for the
signature alone, in large batches. The target was three times its speed, and the estimated floor 3 µs.

All figures are from an AMD EPYC (Zen 5, AVX-512 IFMA), 32 cores shared with other jobs. Runs of one binary fell into a
fast and a slow group about 1.5 times apart, so the first three-run comparisons showed nothing. The comparisons below
alternate many short runs.

## Result

`go test -run xxx -bench VerifyAll -cpu 1 ./internal/sigverify`, µs per signature, best and worst of five runs:

| batch | curve25519-voi | IFMA | ratio of the best runs |
| --- | --- | --- | --- |
| 2 | 33.1 to 51.4 | 19.5 to 29.0 | 1.7 |
| 4 | 25.6 to 39.9 | 10.9 to 18.1 | 2.3 |
| 16 | 20.3 to 31.1 | 4.6 to 7.9 | 4.4 |
| 64 | 19.1 to 31.8 | 2.7 to 4.6 | 7.0 |
| 300, distinct keys | 15.3 to 23.9 | 2.1 to 3.2 | 7.4 |
| 1,500, distinct keys | 15.1 to 21.1 | 1.6 to 2.8 | 9.4 |
| 1,500, Zipf keys | 13.6 to 21.2 | 1.2 to 2.1 | 11.4 |
| 8,000, Zipf keys | 13.0 to 20.3 | 1.1 to 2.1 | 11.4 |

With the best times of `-bench Kernels`, a signature with its own key costs two decompressions (0.29 µs each), 48 bucket
additions (15 ns each) and one hash (33 ns): 1.35 of the 1.6 µs. The 3 µs estimate assumed 2.1 ns per multiplication, but
a multiplication takes 1.3 ns, and more than half of the operations are squarings at 0.95 ns.

## Design

- **Lanes are windows, not points.** Eight points per vector can hit the same bucket, which needs conflict handling or
  sorting. Eight windows of one point never do, and the point is a broadcast load. The same code serves every batch size,
  with windows of 2 to 8 bits. The other layout was not built.
- **Shuffles move the buckets.** Gather and scatter instructions were not measured. A mixed addition with both transpositions
  takes 15 ns per lane, and a full addition without them 13 ns.
- **Carry after additions, not after multiplications.** The sum of two carried elements can exceed the 52 bits that IFMA reads.
  Products stay uncarried, are added or subtracted, and are carried once.
- **The generator proves the limb bounds.** Each register carries an upper bound. Removing one carry, or scaling an
  intermediate by 4, made the generator stop with the offending bound.
- **Scalars are summed as integers** and reduced once per distinct key. Randomizers had 126 bits ([now fewer](slow-machine-cost.md#signatures)), so that the bias for
  signed digits fits in 128.

## Options measured

Kernel times are ns per lane, as minimum / median of 25 alternating runs.

| option | with | without | decision |
| --- | --- | --- | --- |
| Multiply by 19 with shifts and additions instead of VPMULLQ (square) | 1.14 / 1.40 | 1.04 / 1.23 | rejected |
| Prefetch the next term's buckets (accumulate) | 15.2 / 21.1 | 15.0 / 20.2 | rejected |
| Interleave two squarings instruction by instruction (square) | 1.04 / 1.23 | 0.95 / 1.23 | added in 02d4c84, removed in c9d96e5 |
| Merge equal keys (µs per signature, 1,500 Zipf, best of 5) | 1.20 | 1.58 | kept |
| Eight-lane SHA-512 (µs per signature, 1,500, best of 5) | 1.61 | 1.82 | kept |
| Vector path for a single signature (µs, best of 5) | 35.6 | 30.8 | the library handles it |

The first three were wrong guesses. VPMULLQ was expected to compete with IFMA for the multipliers, the 165 KB of buckets to
stall on the second-level cache, and the scheduler to be too small to overlap two squarings by itself.

Not built:

- A cache of decompressed keys. It could save at most 0.29 µs per distinct key, which is 85 µs per round of 290 units, under 0.1% of the round.
- A faster final doubling chain. Its 256 serial doublings use few lanes and cost about 20 µs per batch, but a node checks only
  a few batches per round.

avo 0.6 treats `VPXORQ r, r, r` as a read of r. Every zeroed accumulator was then live from the function's entry, and register
allocation failed. The generator emits that instruction without inputs.

## Agreement with the library

`go test -run RandomSignatures ./internal/sigverify -cases 2000000` passed in 62 s on 12 workers. Both paths judge each signature
alone, mutated (against filippo.io/edwards25519 as a third implementation), in a valid batch and in a batch with one mutation.
Three in eight keys and R values have small or mixed order. Other tests cover every pair of small-order or non-canonical encodings,
s plus multiples of the group order, errors that cancel, and each arithmetic kernel against math/big on boundary limbs.
No disagreement was found.

## Independent check of the limb bounds

The generator's proof trusts its own bookkeeping, which precedes register allocation and does not see the shuffles.
`go test -v -run 'LimbBounds|BoundChecker' ./internal/sigverify/ifma` interprets the committed assembly instead, with an interval per physical
register and each loop iterated to a fixed point. It shares no code with the generator and needs no AVX-512.

It assumes that every limb in memory is below 2^52 and shows, for the ten field and point kernels, that no addition or multiplication overflows,
no subtraction underflows, no IFMA factor is truncated, every subtraction's bias is a multiple of p, and every stored limb is below 2^52 again.

| bound, in units of 2^52 | `doc.go` | assembly |
| --- | --- | --- |
| product columns | 1, 4, 7, 10, 13, 14, 11, 8, 5, 2 | the same |
| folded columns | 267, 213, 159, 105, 51 | the same |
| largest value | 2092 of 4096 | the same |
| biases | 2, 512, 1024 | also 256, in `addPoints`, where one factor was just carried. `doc.go` now says so. |
| carried limb (absolute) | below 2^51 + 155,648 | at most 2^51 + 46,644 |

Five mutations of the assembly, such as a wider mask or a halved bias, are each rejected. The check says nothing about the formulas, the
addresses or the hash kernel; the differential tests cover those.
