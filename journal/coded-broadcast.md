# The coded broadcast format

## Problem

Every validator decodes about 70 KB per round from 12 to 24 relays, and any relay or the leader may be hostile. Decoding must be cheap,
give every receiver the same answer, and keep bounded memory.

## Decisions

- **The relay list is in the signed header.** The first plan bound each relay into its Merkle leaf. A receiver that holds only k shards then
  cannot recompute the other leaves, so it cannot check the code word against the root. The list costs 2 bytes per relay in each shard.
- **One reconstruction is the re-encoding.** The k received bodies determine one code word. The decoder computes and hashes only the
  n - k missing bodies and compares the root.
- **The signature is skipped only for identical bytes.** If a known root were enough, a leader could hand a relay a shard with a bad
  signature, and the relay's peers would blame the relay for forwarding it.
- **Memory is charged to the leader.** The first plan was a budget per sender. But a hostile leader can make an honest relay forward large
  shards that never decode, which would use up that relay's budget everywhere. Each sender is limited to one root per key instead.
- **Coded bytes are limited to 16 MiB.** Otherwise two shards of a 2-of-64 code over 4 MiB would make a receiver compute and hash 124 MiB.
- **The library's inversion cache is off.** It has no bound, and 16 of 24 shards arrive in 735,471 combinations. The whole reconstruction,
  inversion included, is 11% of the profile at 70 KB and 16 of 24; hashing the bodies is 41%.

## Options measured

`go test -run xxx -bench Broadcast -cpu 1 ./internal/broadcast` on an AMD EPYC (Zen 5, AVX-512 IFMA), 32 cores shared with other jobs.
Times are µs per broadcast, as minimum / median of nine alternating runs. Assembling includes the signature check and parsing all n shards.

| operation | BLAKE3, Cauchy (chosen) | SHA-256 leaves | Vandermonde matrix |
| --- | --- | --- | --- |
| assemble 70 KB, 8 of 12 | 133 / 155 | 170 / 182 | 116 / 152 |
| assemble 70 KB, 16 of 24 | 182 / 226 | 216 / 231 | 200 / 229 |
| assemble 300 KB, 16 of 24 | 344 / 398 | 539 / 592 | 292 / 385 |
| encode 70 KB, 16 of 24 | 129 / 170 | 160 / 172 | 159 / 212 |

BLAKE3 is four times faster than SHA-256 in bulk, but gains little on 4 KB bodies, which fill only a quarter of its 16 lanes. It wins as
the payload grows. The matrix makes no clear difference to a decoder with a cached codec. Cauchy needs no inversion to construct, which helps
the encoder and limits the cost of a leader that varies its shard counts.
