# The AVX2 verifier

## Problem

On AMD Zen 3, which has no AVX-512 IFMA, the portable verifier took two-thirds of a validator's CPU time: 12 to 17 µs for a unit's signature
and 8 to 9 µs for a transfer's. The target was 5 µs.

No Zen 3 was available for this work. Times are from a shared, loaded Intel Xeon (model 207, 2.1 GHz), which has three vector pipes where Zen 3 has four.
Zen 3 cycles are from `llvm-mca -mcpu=znver3` (LLVM 22), which does not model cache misses.

## Roofline

A batch of 280 units needs, per signature, one square root (252 squarings and about 20 multiplications), 48 bucket additions, 14.5 additions
to sum the buckets, and one hash. Each kernel computes four lanes.

| kernel | vector operations | cycles at four a cycle | modeled cycles |
| --- | --- | --- | --- |
| squaring | 122 | 31 | 39 |
| multiplication | 181 | 45 | 53 |
| bucket addition | 1,341 | 335 | 446 |
| full addition | 1,584 | 396 | 465 |
| SHA-512 | 4,560 | 1,140 | 1,165 |

That is a floor of 7,900 cycles per signature and a model of 10,100: 2.5 and 3.2 µs at 3.2 GHz, before about 5% of scalar code.

## Result

`go test ./internal/crypto/sigverify -run '^$' -bench VerifyAll -cpu 1`, µs per signature, median of seven alternating runs (three for Zipf keys):

| batch | portable | AVX2 | AVX2, validator keys | IFMA before | IFMA | IFMA, validator keys, before and now |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | 66 | the library | 73 | the library | the library | 57, 50 |
| 2 | 53 | 64 | 43 | 45 | 42 | 31, 29 |
| 4 | 40 | 38 | 26 | 26 | 23 | 18, 16 |
| 16 | 31 | 19 | 15 | 11.0 | 10.4 | 7.2, 6.8 |
| 64 | 30 | 12.8 | 9.8 | 6.0 | 5.9 | 4.5, 4.4 |
| 300 | 20.6 | 9.3 | 7.0 | 4.6 | 4.5 | 3.4, 3.3 |
| 400, Zipf keys | 20.1 | 7.3 | | 4.1 | 3.9 | |
| 8,000, Zipf keys | 15.7 | 5.1 | | 2.7 | 2.7 | |

The two IFMA figures for 400 are medians of 60 later runs, because three runs had suggested a regression (3.2 against 3.7).
One or two signatures can be 10 to 20% slower than with the portable verifier. That did not justify another threshold.

## Design

- **One package for both instruction sets.** The memory layout, the Go code and the generator's point formulas are shared. The kernels differ in the limb product, the shuffles and SHA-512's bitwise functions.
- **Limb products use FMA.** Two fused multiply-adds and a subtraction split a product of 51-bit limbs exactly, and integer additions sum the bit patterns.
  Zen 3 runs these three kinds of instruction on different pipes. The generator checks every range. A product must stay below 2^103, so the bound on stored limbs fell from 2^52 to 2^51 + 2^18.
- **The generator allocates the AVX2 registers itself,** because avo cannot spill and would use Y16 to Y31.
- **Horner's rule holds one point's coordinates in four lanes.** Its 256 doublings are serial, and previously used one lane of a full vector. A doubling takes 86 ns instead of 225 with AVX2, and 79 instead of 177 with IFMA.

## Options measured

| option | Zen 3 model, cycles for a squaring and a bucket addition | Xeon, best ns per lane | decision |
| --- | --- | --- | --- |
| Ten limbs of 25.5 bits, VPMULUDQ, one level of Karatsuba | 47, 642 | 6.5, 86 | built first, then replaced |
| Five limbs, FMA | 42, 454 | 5.3, 66 | kept |
| and a load instead of a memory operand if the value is used again within 6 instructions, not 4 | 39, 446 | | kept; with 0 it is 52, 554, and above 6 nothing changes |
| and a list scheduler for Zen 3's pipes, with a window of 12, 20 or 32 instructions | 38, 470; 41, 479; 45, 484 | within the noise | rejected: it adds spills |
| and buckets transposed straight into registers | 438 for the addition | within the noise | rejected: a second code path for 2% |

The last two were wrong guesses. So was the first estimate for FMA, which looked too tight on precision to be safe. LLVM 14 also misleads here:
it models one FMA a cycle on Zen 3 instead of two, and showed 582 cycles for the bucket addition.

## Options estimated, not built

| option | estimate |
| --- | --- |
| Nine limbs of 29 bits | 223 operations per multiplication and 159 per squaring, because 19 times a limb exceeds 32 bits |
| Sums and carries in float64 too | 106 operations per squaring instead of 122, but column sums come within a few units of 2^53, and additions need a second carry |
| Scalar MULX squarings between the vector instructions | at most a fifth lane in the square root |
| Sorting the terms by digit, so that a bucket costs one full addition instead of two | 13 to 19% fewer additions, about 7% of the time after the sort, and a loss for large batches with IFMA |
| That, and 23 multiples of each validator key (1.1 MB) | 13% of the time for units, about 0.1 ms per round |
| A cache of 8,192 decompressed sender keys | 3 to 6% for 400 transfers, depending on cache misses, and less for 8,000 |

## Sending R's x coordinate

An experiment skipped the square root for R and kept the check of the curve equation. Median µs per signature, with and without the square root:

| batch | AVX2 | IFMA |
| --- | --- | --- |
| 300 units | 7.0, 5.8 | 3.2, 2.6 |
| 400, Zipf keys | 7.3, 6.0 | 3.9, 2.9 |
| 8,000, Zipf keys | 4.7, 3.6 | 2.4, 1.8 |

The model gives 0.8 µs for Zen 3. A validator spends about 21 ms per MB that it receives and passes on, so 32 more bytes at an expansion of 1.5 cost 1.0 µs. The wire format stayed, until [root sums](root-sums.md) needed a quarter of those bytes.

## Agreement

Every differential test, edge-case vector and fuzz target runs on each supported verifier, with and without the key table, and each kernel is compared with math/big on boundary limbs.
`TestRandomSignaturesAgree` passed with `-cases 100000`. `TestAVX2AssemblyNeedsNoAVX512` checks the opcodes and registers, and a disassembly showed no EVEX prefix.

The independent interval check in `bounds_test.go` covers only the IFMA assembly. The AVX2 bounds rest on the generator's proof and on those tests.
