# The account store

## Problem

Five validators share a core, which leaves about 1 µs per transfer for the state. The store must survive power loss, hold 10 million accounts
within the memory cap, and produce snapshots that all nodes agree on without pausing a round.

## Decision

Accounts get permanent indexes. The state is an immutable mapped array plus overlays, and a flush writes a whole new array.

| option | why not |
| --- | --- |
| Pebble behind a write-back map | 7 to 8 times the CPU with a warm cache ([figures](../docs/ledger.md#compared-with-pebble)); a snapshot would need a scan as well. |
| records updated in place through a mapping | Needs a redo log, and a snapshot needs copy-on-write. The block store is already a redo log. |
| everything on the heap | 48 bytes for each of 10 million accounts exceed the cap. |

The price is a flush that grows with the number of accounts: 10% of the per-transfer work at 1 million, 46% at 10 million. Well beyond that,
state files should share their unchanged chunks.

## Profile and changes

The first version took 1.96 µs per transfer at 1 million accounts and 3.92 µs at 10 million (`BenchmarkFollower`); it now takes 0.86 and 1.71.
The machine's load varied between these runs, so small differences mean nothing.

| item in the first profile | µs | change | µs now |
| --- | --- | --- | --- |
| execution, mostly cache misses in a Go map | 0.54 | own table, prefetched 128 transfers at a time | 0.22 |
| outcome tree | 0.28 | SHA-256 in 16 AVX-512 lanes | 0.06 |
| transfer index, half of it following hash chains to sort them | 0.30 | distribution sort | 0.13 |
| addresses of account indexes | 0.19 | prefetch, 2 MiB pages | 0.04 |

The lanes hash a two-block message in 44 ns, against 171 ns for `crypto/sha256` with the SHA extensions. The formats did not change, so
clients need only a standard library.

## Wrong guesses

- **A loop of independent loads is a prefetch.** With the hash computed in the same loop, each slot still cost 110 ns and the total did not
  move (1.91 µs). Computing all addresses first and loading them in a second loop cut it to about 37 ns.
- **Prefetched accounts stay cheap.** A leader that prefetched 4,200 addresses and looked them up afterwards still spent over a quarter of its
  time in the look-ups, probably in TLB misses. It now looks up each batch of 128 at once and keeps the indexes.
- **A warm benchmark predicts a shared core.** On the testbed the loads from the mapped files alone took 0.86 µs per transfer, several times the
  benchmark's figure, because five processes evict each other. Linux maps an aligned 2 MiB write as one page, which cut a cold access from 52 to 30 ns
  in a microbenchmark, so state files are now written that way. Files written by a restore still have small pages.

## Later

Decoded entries (184 bytes each) were at first allocated per block, which was 8% of a validator's allocated bytes.
[transfer-cost.md](transfer-cost.md) has their later reuse.
