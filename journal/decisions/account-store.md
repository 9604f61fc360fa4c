# The account store

## Problem

Five validators share a core, which leaves about 1 µs per transfer for the state. The store must survive power loss, hold 10 million accounts
within the memory cap, and produce snapshots that all nodes agree on without pausing a round.

## First design: one array

Accounts get permanent indexes. The state is an immutable mapped array plus overlays, and a flush writes a whole new array.

| option | why not |
| --- | --- |
| Pebble behind a write-back map | 7 to 8 times the CPU with a warm cache in blocks of 1,500; a snapshot would need a scan as well. |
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

## Second design: shards with sorted deltas

The first design is in c0ae835; ea3c7a4 replaced it. [The last section](#the-second-design-under-rules-version-2) compares it with Pebble. The machine was
overloaded by other jobs throughout, so byte counts are exact and times are not.

### Problems

- With 10 million accounts, each flush raised the whole network's p50 from 1 s to 4 to 6 s, and an idle node wrote 160 MB per interval.
- The advice above, to share unchanged chunks, was wrong: one interval changes about 100,000 scattered accounts, so no chunk is unchanged.
- Files were checked at start only. One changed bit in a running node's mapping became a reported balance, and the next flush hashed it.
- A start read everything and rebuilt the index: 15 s at 100 million accounts.

### Options

Only the first, the second and the last were built.

| option | result |
| --- | --- |
| One array | 1,042 bytes written per transfer at 10 million accounts, 10,419 at 100 million. |
| Pebble | 67 and 82 bytes, but 14 and 41 µs of CPU time, before any snapshot root. |
| Updates in place behind a redo log | A dirty page of 4 KiB or more per change, and copy-on-write for three snapshots. |
| One stack of deltas for all accounts | Its final merge is the old flush again. |
| A stack per shard of 2^20 accounts (chosen) | 50 and 68 bytes; 2.5 and 8.8 µs. The largest merge is 16 MB. |

The price is CPU time at small sizes: 1.6 µs per transfer instead of 1.1 at 1 million accounts, for checksums, searches through deltas and the
change set that speculation needs. The three were not measured apart. Creating the genesis state takes twice as long, because the index is sorted.

Merge limits, at 10 million accounts over 100 intervals:

| deltas per base | size ratio | bytes per transfer | CPU µs | µs in the median block |
| --- | --- | --- | --- | --- |
| 25% | 1 | 67 | 2.6 | 1.29 |
| 25% (chosen) | 3 | 87 | 2.4 | 1.12 |
| 25% | 8 | 132 | 2.6 | 1.11 |
| 6% | 3 | 209 | 2.3 | 1.01 |
| 100% | 3 | 79 | 2.5 | 1.15 |

The optimum is flat. 100% saves little and lets the deltas outgrow the base in the page cache.

### Checksums

A write to a file changes its mapping at once, so a page cannot be checked once and then trusted. Copying checked pages to the heap would put the
state under the memory cap. So each read checks a CRC over 32 to 128 bytes. The CRC follows its block; a separate array would have kept the old
files, but costs a second cache miss, or a second disk read.

Absence needs a proof too, or a damaged index says "no account" and a damaged delta exposes an older balance. Each block of a run therefore states
the range of keys that it covers. The directory that finds the block is then only a hint, needs no checksum, and is not loaded at start.

### Pacing

The old flush slept 20 ms per chunk after a random delay, and ran flat out once its deadline was near. The new one gets a share of its cost with
each executed block, so it fits any round length and state size. It hashes before it writes, so a slow disk does not delay the root.

That order first broke a catch-up test: a root could be committed while its snapshot was not yet served, and the restore never finished. A hashed
snapshot is now served from the frozen overlay.

What remains is the root's format. It costs 0.86 µs per transfer at 10 million accounts in the first profile, of which BLAKE3 is only 0.21; the
checked copy took 0.31, and clearing stamps 0.2 until that loop lost its byte swaps (0.06). At 100 million it is most of the 8.8 µs. Caching BLAKE3
subtrees would not help much: by calculation, two thirds of the 16 KiB subtrees still change in each interval.

### A state that exceeds the memory

10 million accounts, with the page cache emptied after each 200 MB read:

| change | wall µs per transfer | bytes read |
| --- | --- | --- |
| default mappings | 2,800 | 3,400,000 |
| `MADV_RANDOM` | 206 | 6,800 |
| and `MADV_WILLNEED` for each page of a batch, while batches are slow | 25 | 8,800 |

The guess that Linux stops reading around faults that keep missing did not hold here: this disk's readahead is 8 MiB, and it was still used after
20 blocks. The requests cost nothing measurable with a warm cache (2.35 and 2.38 µs), because two slow batches are needed to turn them on. With
`MADV_RANDOM` a reboot would leave one fault per account, so a small state is requested in the background at start.

### Restores

| option | MB fetched at 10 million accounts, four intervals behind |
| --- | --- |
| skip equal chunks | 160, because none is equal |
| varints | about 50, estimated |
| the requester sends a fingerprint per 8 records | about 20 in both directions together, estimated |
| run-length coding | very little, but only because test accounts have equal balances |
| a stamp of the last change in each record (chosen) | 2.1 |

Balances and nonces are below 2^53, so the stamp's 22 bits are free. Peers cannot be trusted with stamps, and need not be: a record that equals
the local one has not changed in between, and any other gets the snapshot's stamp.

At first the differences were applied to new bases (848e7d0), which took 0.68 s at 10 million accounts and 8.2 s at 100 million, three times the
old full copy. Keeping them as deltas (f00fb67) takes 0.29 and 2.7 s, and writes 9 and 13 MB instead of 165 and 1,650. A short response still scans
its chunk, so the server charges it as 64 KiB.

### Latency on one core

Five validators pinned to one core, 3,000 transfers/s, rounds of 50 ms, 150 s, on the overloaded machine:

| store | accounts | p50 in ms | p99 in ms, each run |
| --- | --- | --- | --- |
| deltas | 1 million | 208 to 223 | 349, 424, 418, 841 |
| deltas | 10 million | 210 to 219 | 564, 367, 307, 319 |
| c0ae835 | 1 million | 227 to 229 | 440, 604 |
| c0ae835 | 10 million | 219 to 227 | 341, 337 |

This decides nothing. Simultaneous runs had the same stalls whatever their store, and the old flush does no visible harm on this machine's disk.
Only machines like the testbed's can show the difference. Anonymous memory peaked at 126 to 132 MiB with either size.

## The second design under rules version 2

These figures precede [the changes for large states](large-state.md).
Measured on one core of a busy Intel Xeon (Emerald Rapids) VM, unless a section says otherwise. Senders and recipients approximate a
Zipf distribution with exponent 1. A block has 150 transfers, as at 3,000/s in rounds of 50 ms. A range covers three runs; other figures are single
runs. [performance.md](../../docs/performance.md) has the costs in a whole network.

```sh
cd internal/payments/ledger/comparison
go test -cpu 1 -timeout 1h -bench '(Ledger|Pebble)/./cache=warm' -benchtime 10240x
go test -cpu 1 -timeout 1h -bench '(Ledger|Pebble)/accounts=10M/cache=bounded' -benchtime 1024x
go test -cpu 1 -timeout 1h -bench Restore -benchtime 1x
```

The runs with 100 million accounts need up to 15 GB of disk.

### Compared with Pebble

Each store executes the same 1.5 million transfers, with flushes and without a redo log or signature checks. Pebble v2.1.7 has Bloom filters, no
compression, a 64 MiB cache and a write-back map as large as an overlay. Only the ledger also decodes payloads, keeps the replay set, and computes ids and
all roots. The state root takes 0.5 to 0.65 µs per transfer in blocks of 300, and 0.3 to 0.4 µs in blocks of 4,000 (`go test ./internal/payments/proof/accountproof -bench AddBlock`).

| | store | 1 million accounts | 10 million | 100 million |
| --- | --- | --- | --- | --- |
| µs per transfer in the median block | ledger | 2.0 to 2.1 | 2.2 to 2.3 | 2.5 |
| | Pebble | 2.3 | 8.6 | |
| CPU µs per transfer, with flushes | ledger | 2.7 to 2.9 | 3.8 to 4.0 | 11 |
| | Pebble | 3.6 | 11 | |
| bytes written per transfer | ledger | 71 to 80 | 87 | 108 |
| | Pebble | 22 | 67 | |
| ms to reopen, before the replay | ledger | 10 to 12 | 12 to 14 | 22 |
| | Pebble | 3 | 5 | |
| CPU s to create the genesis state | ledger | 0.9 | 9.5 to 10 | 99 |
| | Pebble | 3.3 | 32 | |

From 10 million accounts on, these runs end before a base is rewritten.

### A state that exceeds the memory

The benchmark evicts all files from the page cache whenever a third of their size has been read. With 10 million accounts, a transfer then takes 22 µs and
reads 9 KB. With Pebble it takes 79 µs and reads 5 KB.

### Restore time

A ledger at the genesis restores the snapshot four intervals (614,000 transfers) later. The time is the CPU time of both sides, without a network.
The replay set is 2.9 MB of what is fetched.

| | 1 million accounts | 10 million |
| --- | --- | --- |
| MB fetched | 4.2 | 5.1 |
| MB written | 22 | 15 |
| seconds | 0.08 | 0.42 |

### Whole nodes

These runs had transfers with nonces, on an AMD EPYC (Zen 5) VM.

| run, with one validator | result |
| --- | --- |
| 50 million accounts, 3,000 transfers/s for 170 s, `bulrush-testbed run` with `--set consensus.min_round=50ms` | p99 119 ms; 81 MiB of anonymous memory and 2.9 GiB mapped; no wait for a flush |
| 100 million accounts from `genesis build`, 40 transfers | voting 83 s after the first start, and 0.4 s after a start that follows SIGKILL; 5.8 GiB in `data/ledger` |
