# Full, half-aggregated or BLS signatures in bundles

## Problem

With [columns](columns.md), signatures are 88% of a bundle's bytes and half of a validator's consensus work. Aggregation would shrink the first.

## What was built

Commit b4d79e7 has all three schemes in `internal/crypto/comparison`, and 386c5a0 removes the two that lost. Each signs, collects with invalid shares, and verifies one round.
**They are not wired into the node,** for the reason under "Who keeps each signature", so the network's share below is computed, not measured.

- **Full:** Ed25519, 64 bytes a unit, on the vector verifier with the key table.
- **Half-aggregated:** each R and one scalar, 32 bytes a unit, on the same verifier.
- **BLS:** BLS12-381 with gnark-crypto 0.19.2, 48 bytes a bundle. It is the cheapest variant: signatures are in G1 and cover only the body, not the sequence or the previous unit.

`go -C internal/crypto/comparison test -bench . -benchtime 21x -cpu 1`, on a loaded AMD EPYC (Zen 5), with evicted caches and the schemes alternating.
Each cell is the range of the medians of three runs, in ms.

| step | validators | full | half-aggregated | BLS |
| --- | ---: | ---: | ---: | ---: |
| sign | | 0.03 to 0.05 | 0.03 to 0.05 | 0.22 to 0.32 |
| verify, one body | 300 | 0.63 to 0.74 | 0.69 to 0.79 | 1.7 to 1.9 |
| | 1,000 | 1.4 to 2.0 | 1.6 to 2.2 | 2.1 to 3.2 |
| verify, three bodies | 300 | 0.53 to 0.71 | 0.53 to 0.75 | 2.0 to 2.8 |
| | 1,000 | 1.4 to 2.0 | 1.6 to 2.1 | 2.7 to 4.1 |
| verify, 13% with a body of their own | 300 | 0.56 to 0.71 | 0.59 to 0.75 | 12 to 18 |
| | 1,000 | 1.5 to 2.0 | 1.6 to 2.1 | 43 to 58 |
| collect | 300 | 0.86 to 1.0 | 0.94 to 1.1 | 2.1 to 2.4 |
| | 1,000 | 1.6 to 2.3 | 1.8 to 2.6 | 2.9 to 4.3 |
| collect, one invalid share | 300 | 1.8 to 2.2 | 1.9 to 2.3 | 20 to 27 |
| collect, 13% invalid | 300 | 7.4 to 8.0 | 7.5 to 8.5 | 250 to 275 |
| | 1,000 | 31 to 34 | 32 to 34 | 1,030 to 1,190 |

An honest bundle has about three bodies, because of late units. The testbed spends 14 to 21 µs per KB that it receives and passes on, and the erasure code then sent 1.75 bytes per byte.
With the middle of each range for three bodies, a validator's signing, verification and signature bytes cost per round:

| validators | full | half-aggregated | BLS |
| ---: | ---: | ---: | ---: |
| 300 | 1.1 to 1.4 ms | 0.9 to 1.0 ms | 2.7 ms |
| 1,000 | 3.3 to 4.1 ms | 2.7 to 3.1 ms | 3.7 ms |

We expected half-aggregation to verify faster too. It verifies slightly slower: the equation is the batch equation, plus a hash of the whole column.

## Who keeps each signature

With either aggregate, only the creator and the collecting leader hold a unit's own signature. Four things need it on every node:

| use | with aggregates |
| --- | --- |
| Certificates, checkpoints and summit proofs | The entry node cannot build them. They would need a second format that clients cannot check with an ordinary Ed25519 library, or a request to a leader that may be hostile. |
| Evidence | One of the two headers usually comes from a bundle. The record would be that whole column with its previous ids, 19 KB instead of 0.5 KB, in blocks and in the log. |
| Fetches | A node could pass on only whole columns, including the units of equivocators that the requester may not admit. |
| The start-up query | A peer could not show a validator its own last header. |

Sending the other halves later would keep all four, but then no byte is saved.

## Decision

Full signatures. Half-aggregation would save 0.2 to 0.4 ms of a validator's 6 ms a round at 300 validators, about half of what one TCP message costs on the testbed.
BLS loses at 300, ties at 1,000, and lets 13% of the validators multiply everyone's verification time by 6 to 15 without breaking a rule.
Subtracting the absent keys from a stored sum, and using BLS only for the largest body, should make it win at 1,000. That was not built, because it has the same four problems.
