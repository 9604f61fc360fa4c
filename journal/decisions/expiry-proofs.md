# Proofs of expiry

## Problem

A client may sign a payment again only if the first transfer will never execute. A block time past the expiry shows that it cannot execute later, but not that it has not executed
already. A node that hides the receipt would make the client pay twice, so the absence needs a proof. The work per block must stay bounded, and a client waits for the proof.

## Options

| option | result |
| --- | --- |
| The client reads every block of the window | Not built: 1.3 million ids, or 42 MB, at 22,000 transfers/s. |
| One root per second, in an accumulator | Not built. A second can hold 4 million ids, so its root is unbounded work for one block. The accumulator is more consensus state, and every node would have to keep old roots to give paths. |
| One root per block over the next bounded range of (expiry, id), in the commit | Chosen. The commit chain already authenticates each root, and the commit's end key is the only cursor. It adds 72 bytes to a commit. |

The price of having no accumulator is one certified commit per second of expiry that a client asks about, instead of one in all. Clients cache those.

A leaf holds 16 keys and both bounds of its part of the range. One leaf then proves an absence, with no special case for neighbors, the ends of the range or an empty seal. It also takes
0.9 SHA-256 blocks per key, where a leaf per key takes 3. Collecting and hashing cost 0.07 µs per key. A proof has at most 1.1 KB.

A block seals up to 16,384 keys plus as many as it orders. With a constant alone, the bound would depend on the largest payload: blocks must never add keys faster than they seal them.

Two mistakes would be fatal, and the verifier excludes both. A proof for the right id under another expiry is always available, so the verifier takes the transfer and computes the key itself. A transfer with a nonce is in
no seal, so the verifier refuses it.

## Old proofs

This was the first design. It collapsed in an overload, and [stored seals](stored-seals.md) replaced it.

Storing every seal would add 32 to 40 bytes to the 80 of each stored transfer, and an archive that fetches old blocks without executing them would still lack them. Instead a node finds the sealing commit by a binary search,
reads the blocks of the window, and checks the rebuilt root. That takes 0.21 to 0.22 s per seal at 22,000 transfers/s with the blocks in memory (`BenchmarkRebuildSeal`, three runs), in steps of one block under the API's CPU budget. It works after a
restart and on any node that has those blocks. The last 131,072 keys stay in memory, for the clients that were waiting.

## An exported chain

A halted chain never seals its last window. Its export therefore writes all remaining keys as one seal that ends at the highest key, and the successor's chain id covers that root. The seal depends only on the state,
so exports of one height agree. It has no outcomes, because a node that restored a snapshot may lack the blocks: a listed transfer needs a node of the old chain for its outcome. So does a transfer that a block had sealed before the export.
