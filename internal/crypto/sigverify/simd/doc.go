// Package simd verifies batches of Ed25519 signatures under ZIP-215 rules with
// AVX-512 IFMA or AVX2. It handles public data only and is not constant-time.
//
// # Steps
//
// A batch is valid if every s is canonical, every A and R decompresses, and
//
//	[8]( sum [z]R + sum [z*k]A + [sum z*s](-B) ) = identity,  k = SHA-512(R, A, message)
//
// for fresh and secret values z, each uniform among at least 2^62. A batch with an invalid signature passes
// with probability at most 2^-62. No offline search can raise that, since z does not depend on the input.
//
//  1. Hash eight signatures at a time (hash_amd64.go).
//  2. Sum z*k per distinct key and z*s as plain integers, and reduce each sum once
//     (scalar_amd64.go). Any representative modulo the group order will do, because
//     the factor 8 removes the small-order components.
//  3. Decompress 16 points at a time (field_amd64.go). Fixed keys come from a table (keytable_amd64.go),
//     and other recent keys need no square root (hints_amd64.go). With root sums, few points need one (rootsums.go).
//  4. Evaluate the sum with Pippenger's method, one window per lane (multiscalar_amd64.go).
//
// # Limb bounds
//
// A field element is five limbs of weight 2^(51i), modulo p = 2^255 - 19. The one invariant is that
// every limb in memory is below 2^51 + 2^18. Both instruction sets share that layout, the Go code
// and the point formulas, and differ in how they split a limb product into a low and a high part.
// Products stay uncarried while they are added or subtracted. One parallel carry then takes any
// 64-bit limbs below 2^51 + 19*2^13, which restores the invariant.
//
// AVX2 uses fused multiply-adds on float64 values, with no rounding error in the result
// (generator/avx2_field.go). As the one exception to the invariant, it keeps the terms and buckets of step 4
// in that form (kernels_amd64.go). IFMA reads the low 52 bits of each factor, and inside its kernels:
//
//   - Column k of a product is the low parts with i+j = k plus twice the high parts with i+j = k-1.
//     In units of 2^52 the ten columns are below 1, 3, 5, 6, 8, 7, 6, 4, 3 and 1.
//   - Folding adds 19 times column k+5 to column k: below 125, 98, 71, 44 and 17 units.
//   - A subtraction first adds 2^n * p with each limb at least the subtrahend's bound:
//     128 units for a product, and 512 for four times a product.
//   - The largest value, in a doubling, is below 1509 units, and 64 bits hold 4096.
//
// For both sets, the generator tracks a bound for every register and fails if an operation could
// overflow, underflow, truncate or round (generator/vector.go). bounds_test.go derives the
// figures above again from the IFMA assembly. The Go code only stores limbs below 2^51 or
// copies limbs.
package simd

//go:generate go -C generator run . -target IFMA -out ../ifma_amd64.s
//go:generate go -C generator run . -target AVX2 -out ../avx2_amd64.s
