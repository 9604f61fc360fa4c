# The initial design and the measurements behind it

These decisions were made before any code existed, from microbenchmarks on the testbed: 60 virtual machines of one
AMD EPYC (Zen 5) core, five processes on each, about 3 ms round trip, with traffic in tunnels that use the machine's own core.
Each figure is from a single run, and machines differ by up to a factor of two.

## Message pattern

The problem: p99 under a second with 300 validators. A step of the paper's rounds has every validator send to every other.
We timed one step of 300 processes over TLS, with no protocol work:

| pattern | step, p50 | CPU per machine |
| --- | --- | --- |
| all to all, 150 B | 355 ms | 240 ms |
| all to a leader, which sends 0.5 KB to all | 28 ms | 4 ms |
| the same with 24 KB | 114 ms | 9 ms |
| the same with 78 KB | 390 ms | 50 ms |
| 78 KB coded, any 8 of 12 relays | 65 ms | 26 ms |
| 78 KB coded, 16 of 32 | 70 ms | 38 ms |
| 300 KB coded, 8 of 12 | 205 ms | 63 ms |
| 300 KB coded, 16 of 24 | 94 ms | 48 ms |
| 1 MB coded, 16 of 24 | 313 ms | 164 ms |

A small message costs about 160 µs for both ends, and a megabyte that a machine receives and passes on about 21 ms. So the
number of messages decides, and units have to travel through a leader, whose uplink is then the limit unless it codes its broadcast.
All-to-all rounds stay as the recovery mode, because they need no leader.

For comparison, CometBFT v0.40.1 on the same machines, without signature checks or execution, had a p50 of 4.1 s at 200 transfers a second
and 7.7 s at 500, and committed nothing at 3,000.

## Signatures

| option | cost | verdict |
| --- | --- | --- |
| Ed25519, standard library | 42 to 98 µs | Too slow: the whole budget is 13 µs a transfer at 15,000 a second. |
| Ed25519, curve25519-voi, batches of 300 and 1,500 | 13 to 29 µs, 11 to 25 µs | The portable path. |
| Ed25519 on AVX-512 IFMA | estimated 3 µs | Built: [vector-verifier.md](vector-verifier.md). |
| BLS12-381 aggregates | 0.2 ms to sign, 1.5 ms to verify one, 1.9 ms for 300 | A bundle would shrink from 20 KB to under 1 KB, but each fork, bad share or distinct panorama costs a pairing, and attackers choose those. |

## Account store

Per transfer, with flushes, Zipf traffic and a warm page cache:

| store | 1 million accounts | 10 million |
| --- | --- | --- |
| Pebble with a write-back map | 9.6 µs | 23 µs |
| bbolt with a write-back map | 5 µs | 25 µs |
| fixed-size records, redo journal, pread | 4.3 µs | 6.7 µs |
| the same with mmap | 1.0 µs | 1.5 µs |
| table in memory, periodic snapshot | 0.8 µs | 1.8 µs, in 511 MiB |

Only mapped fixed-size records fit both the time and the 256 MiB of memory. [account-store.md](account-store.md) has what was built.

## Departures from the paper

- **Votes.** Under the paper's GHOST rule a validator can be forced to vote for a block whose payload only hostile validators hold.
  The safety lemma uses only the majority property, so rule V3 requires only that. A leader's forks then cost headers, never payloads.
- **Summits.** The paper's pseudocode counts units where its definition counts senders, which is unsafe. We follow the definition, and
  a test compares the incremental detector with a naive one written from it.
- **Fork admission.** The Limited Naivety Criterion needs a unit's whole downset before it can refuse the unit, and Casper disabled it
  for its CPU cost. Aleph's alerts allow about n forks per round. Endorsed tips with the window rule V5 allow `K * n` in total.
- **Eras.** A fixed validator set and the cap `q - W/3` make every summit intersect every certificate, so thresholds hold across eras
  and the old DAG can be deleted.
- **Clocks.** Rounds follow quorums, not a shared clock, so a partitioned side does not grow and clock jumps do nothing.
