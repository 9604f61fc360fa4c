# Proving an account without the blocks since the snapshot

## Problem

A proved balance took two chunks of 512 KiB and every block since the snapshot, which the client executed itself. Absence took every address, and
nothing showed that a history was complete. The goal was a proof under 8 KB at 10 million accounts, of a state at most a second or two old, for about
0.5 µs per transfer. Figures are from one core of a busy Intel Xeon (Emerald Rapids) with AVX-512, and Zipf traffic unless stated.

## The tree inside the chunks existed already

BLAKE3 is a Merkle tree with leaves of 1 KiB, so the stored chunk hashes prove a leaf with nine siblings. Snapshot hashing is unchanged (0.11 to 0.14 s for
10 million records), no file is migrated, and the activation state is provable with the hashes that the old rules compute. The only addition is a tree over
the chunk hashes, at 0.1 ms. The library's Bao slices worked first, but they send both children of each node: 640 bytes more per proof.

## The count shares the nonce's word

A third word would make each snapshot hash 50% more and would rewrite every file. A stored record has no spare bits, because the change stamps use them.
So bit 52 of the nonce's word says that it counts entries, and an account's first entry overwrites its nonce. Nodes keep the activation state for the nonces,
and every state root names it. The cost: a node that restored past the activation cannot prove a nonce.

## Current balances

| option | µs per transfer, 1 million accounts | 10 million | other costs |
| --- | --- | --- | --- |
| Rehash all records once a second | 4.3 at 3,000/s, 0.2 at 65,000/s | 40 and 1.8 | a pause of 13 ms or 120 ms each second |
| Incremental tree over all accounts, 64 per leaf, once a second | 2.2 at 3,000/s, 0.54 at 65,000/s | 3.0 and 1.4 | 1 byte per account |
| The same with 8 per leaf | 1.4 and 0.53 | 1.7 and 1.1 | 8 bytes per account, rebuilt at each start |
| The same in every block of 150 | 2.2 to 3.9 | 2.7 to 4.4 | |
| Sorted changes in 3 levels, radix 11, pages of 12 entries (b31ab84) | 1.11 in blocks of 150, 0.60 in blocks of 4,000 | 1.19 and 0.75 | |
| **Sorted changes in 5 levels, radix 4, pages of 5 entries** (86b40df) | **0.75 and 0.42** | **0.86 and 0.53** | 22 bytes per changed account |

The incremental rows are lower bounds from a throwaway prototype: it read only base files, with no deltas or overlays, and kept no old version for proofs or
speculation. Their cost is reading and hashing the neighbours of each changed record, which sorted changes never touch. Sorted runs are immutable, so
a speculated block holds its own version and a prover needs no lock. They also give a root in every commit, so a proof has no age.

The target of 0.5 µs is met at burst rates, and missed by half at 3,000/s, where the whole cost is 2.3 ms per second. The step from 3 to 5 levels and the
batch SHA-256 kernel went in together and were not timed apart. Allocation, which follows the number of merges, fell from 535 to 347 bytes per transfer.
A binary counter would hash each entry least often, but its ten levels exceed 8 KB. The largest measured proof has 7.5 KB.

My wrong guess was 12 ns per entry and merge, and so 0.25 µs for the first version. It took 55 ns: a call of `sha256.Sum256` per page, mispredicted
branches in the merge, and clearing the new buffer.

A restored node knows only the roots of the changes up to its snapshot. So all levels merge at a snapshot height, and that level is never merged again.
Other levels are stored with each flush, since a restart does not begin at a snapshot.

### What remains

[A later layout](ledger-cost.md) of the levels removed the first of these.

- Every 256th block merges the whole interval so far: 55 to 130 ms with 4,000 transfers per block, and up to 400 ms for uniform traffic. Doing that merge in the
  background one step late would save an estimated half, because the level below it is not much smaller, and the merge at a snapshot height cannot wait.
- The changes are on the heap: 16 to 38 MB per interval at that load, and 120 MB if uniform. Mapping the large levels from their files would remove most of that.

## Absence

A sorted address index would need an external sort at the genesis and at each restore, and 36 more bytes per account. Instead, addresses fall into buckets, and
each bucket is a hash chain in index order, so a new account costs two hashes. A proof lists one bucket: 153 addresses at 10 million accounts, and 49 KB at
100 million. The buckets are not stored. Computing them took 0.29 to 0.38 µs per account, and takes 0.16 to 0.21 µs in batches. A node finds a bucket's members with one
byte per account, which it computes at its first such proof.

No shorter proof exists under today's root: a verifier must hash every member of a chain to see that none is the address. More buckets would keep it under 8 KB, with 2^20 of them at 100 million accounts.
Each cached set would then take 32 MiB instead of 2, of a node's 256, and the tree of each proof took 142 ms instead of 28 (one run on a busy machine). That also changes the snapshot root above 8 million accounts,
so it needs new rules, a version in the summary and new verifiers. It is not built (`TestKnownIssueProofOfAbsenceGrowsWithTheState`).

## The replay set in a restore

At first a change of snapshot simply fetched the set again. The test that serves one chunk per snapshot then never finished: the set's chunks shift with every
block. But the blocks of a roll-forward list their ids, so the restorer collects them, and has the whole set once they span the expiry window.

The crash test found that a head could become durable before the directory entry of its replay file, when the flush wrote no new layout. Reading the restore code showed that a
difference need not list the treasury while its record is zero, which left the restored state without that record.

## The whole ledger, beside 2bb55a1

Three alternating runs of `BenchmarkLedger` in the comparison module, without signature checks. That benchmark crashed in 2bb55a1 for lack of a verifier, so it got the
one line that skips the checks. The new figures include the longer ids, the replay set and the seals.

| per transfer, blocks of 150 | 2bb55a1 | rules version 2 |
| --- | --- | --- |
| CPU µs, 1 million accounts | 1.24 to 1.45 | 2.70 to 2.90 |
| CPU µs, 10 million | 2.29 to 2.52 | 3.77 to 3.97 |
| bytes written, 1 million | 40 to 45 | 71 to 80 |
| bytes written, 10 million | 51 to 53 | 87 |
