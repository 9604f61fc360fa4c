# The portable verifier

## Problem

Without AVX-512 IFMA a signature cost ten times as much. In curve25519-voi's batch verifier, the multi-scalar multiplication
took 54% of the time and decompression most of the rest, half of that for keys. It decompresses every key again and gives each
signature a 253-bit key term, twice as long as the term of R.

## Changes

The verifier now builds the batch equation itself, on the library's points, scalars and multiplication.

`go test ./internal/crypto/sigverify -run '^$' -bench 'VerifyAll/.*/portable' -cpu 1`, µs per signature, best / median of nine
runs. The four executables ran at the same moment on an overloaded machine, where the worst runs took up to eight times the best.

| batch | library | one term per key | and parts of 8,192 instead of 2,048 | and a cache of 8,192 keys |
| --- | --- | --- | --- | --- |
| 4 known keys | 23.3 / 38.9 | 24.1 / 38.5 | 23.9 / 36.5 | 21.7 / 29.9 |
| 300 known keys | 13.6 / 25.2 | 13.6 / 23.4 | 13.7 / 17.0 | 11.7 / 16.6 |
| 400, Zipf keys | 14.6 / 22.1 | 10.8 / 19.2 | 11.2 / 17.4 | 12.5 / 15.4 |
| 8,000, Zipf keys | 13.8 / 19.3 | 8.9 / 10.3 | 9.0 / 12.0 | 7.7 / 9.4 |

Merging keys saves a quarter to a third for transfers, and the cache about 14% for units. The cache's gain for transfers and that of
larger parts are within the noise: an earlier series of four runs had 17.3, 13.7, 9.8 and 11.1 as the best times for 8,000.

The cache is direct-mapped and serves validators and busy senders alike. A flood of new keys brings back the old cost of
decompression, plus one allocation per key. The Zipf benchmarks now cycle through 120,000 signatures, because one repeated batch
would always hit the cache.

## What is left

The gap is now about six times. What remains is the square root for each R and the bucket additions, both in the library's
arithmetic. Closing it needs kernels of our own: [those for AVX2](avx2-verifier.md) came later, and there are none for NEON.

Splitting a known key into two 128-bit terms, as the vector path does, was not built. The library sums the buckets of all 256
bits anyway, so for 300 signatures it would make about 28,000 additions instead of 24,000.

The differential tests against filippo.io/edwards25519 were skipped on a processor without IFMA. They now run there too, and
passed with `-cases 40000`.
