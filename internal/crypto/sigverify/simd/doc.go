// Package simd verifies batches of Ed25519 signatures under ZIP-215 rules with
// AVX-512 IFMA or AVX2. It handles public data only and is not constant-time.
//
// # Steps
//
// A batch is valid if every s is canonical, every A and R decompresses, and
//
//	[8]( sum [z]R + sum [z*k]A + [sum z*s](-B) ) = identity,  k = SHA-512(R, A, message)
//
// for fresh random 126-bit values z. A batch with an invalid signature passes with
// probability at most 2^-126.
//
//  1. Hash eight signatures at a time (hash_amd64.go).
//  2. Sum z*k per distinct key and z*s as plain integers, and reduce each sum once
//     (scalar_amd64.go). Any representative modulo the group order will do, because
//     the factor 8 removes the small-order components.
//  3. Decompress 16 points at a time (field_amd64.go). Fixed keys come from a table (keytable_amd64.go).
//  4. Evaluate the sum with Pippenger's method, one window per lane (multiscalar_amd64.go).
//
// # Limb bounds
//
// A field element is five limbs of weight 2^(51i), modulo p = 2^255 - 19. IFMA
// reads only the low 52 bits of a factor, so the one invariant is that every limb in
// memory, and every factor, is below 2^52. Inside a kernel:
//
//   - A limb product has a low and a high part below 2^52. Column k of a product is the
//     low parts with i+j = k plus twice the high parts with i+j = k-1. In units of 2^52
//     the ten columns are below 1, 4, 7, 10, 13, 14, 11, 8, 5 and 2.
//   - Folding adds 19 times column k+5 to column k: below 267, 213, 159, 105 and 51 units.
//   - A subtraction first adds 2^n * p with each limb at least the subtrahend's bound:
//     512 units for a product (256 if one factor was just carried), 1024 for a doubled
//     product, 2 for a stored limb.
//   - The largest value is F = 4Z^2 - 2(Y-X)(Y+X) of a doubling: below 4*267 + 1024 = 2092
//     units, and 64 bits hold 4096.
//   - One parallel carry takes any 64-bit limbs below 2^51 + 19*2^13, which restores the invariant.
//
// The generator tracks a bound for every register and fails if an operation could
// overflow, underflow or truncate (generator/vector.go). bounds_test.go derives the
// figures above again from the assembly. The Go code only stores limbs below 2^51 or
// copies limbs.
package simd

//go:generate go -C generator run . -target IFMA -out ../ifma_amd64.s
//go:generate go -C generator run . -target AVX2 -out ../avx2_amd64.s
