# Catch-up and the block store

## What proves a block

| option | cost | verdict |
| --- | --- | --- |
| A certificate with every block | 20 to 30 KB and 200 signatures a block, about as much as the payload at 3,000 transfers a second | Rejected. |
| Checkpoints only, fetching an era downward | An era of payloads (256 blocks of up to 640 KiB) must be buffered before any is executed | Rejected: 160 MiB. |
| A certificate and the chain of 140-byte commits up to it, then the blocks in any order | One certificate per 1,024 blocks | Chosen. |

Commits already form a hash chain and name their block, so the chain proves each block before it is requested. Ranges then come from up to 12
peers at once, at most 12 MiB are buffered, and a wrong byte identifies its sender. A peer's claimed height is never a target.

## Blocks or a snapshot

At 3,000 transfers a second one snapshot interval of 1,024 blocks is about half the size of a snapshot of a million accounts. The client takes the
snapshot from three intervals on, or after six failed requests for blocks. It does not trust a single "pruned" answer, which would let one peer make
it discard its history.

## Serving

A first draft served peers in rotation. With 40 flooding peers and responses of 512 KiB at 2 MiB a second, an honest request would wait 10 s, past its
timeout. The server now answers the peer that it served least recently. A returning node spreads its requests over all validators, so it is nearly always first.

## The store is not synced per block

The write-ahead log already holds each payload of the current era and is synced before a vote. The block store therefore writes to the page cache, starts
writeback every 256 KiB, and syncs at checkpoints and before a ledger flush. A second sync per round would have cost 1.2 ms on each of five validators of a core.
Segment indexes are rebuilt from frame headers on demand and at most 16 are kept, so an archive's memory does not grow with its age.
