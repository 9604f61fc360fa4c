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

## All groups share one set of shards

Format version 1 had one shard per relay, so 5 groups of 7 relays made a 4-of-35 code, and the re-encoding check hashed 8.75 times the data. It was 5% of
a validator's CPU time. A receiver only ever sees its own group's 7 shards, so version 2 lists several relays per shard and the code is 4 of 7.

µs per broadcast, lowest and highest of three alternating runs on the same busy machine:

| proposal | assemble, version 1 | version 2 | encode, version 1 | version 2 | leader's allocation |
| --- | --- | --- | --- | --- | --- |
| 70 KB, 4 of 7, 5 groups | 320 to 391 | 96 to 203 | 319 to 425 | 100 to 172 | 663 KB, now 132 KB |
| 300 KB, 8 of 12, 4 groups | 738 to 1,036 | 216 to 309 | 896 to 1,162 | 209 to 331 | 2.0 MB, now 0.5 MB |
| 700 KB, 14 of 21, 3 groups | 1,364 to 1,807 | 444 to 741 | 1,687 to 2,422 | 463 to 789 | 4.9 MB, now 1.6 MB |

- **The message does not name its relay**, so the leader sends the same bytes to every group, and a relay looks itself up in the list.
- **A relay forwards only what the leader itself delivered.** Forwarding the first authentic copy looked more robust, but then every hostile relay of the same
  index could hand an honest one another variant of an equivocating leader, and "one shard per relay and round" would be lost.
- **The leader's copy is verified even if the index is known**, because the relay's own group may have delivered that index first.
- The cost: a relay's own shard used to be an eighth distinct one for its own decoding, and is now a copy of one of its seven.
