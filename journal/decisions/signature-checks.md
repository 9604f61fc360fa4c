# Signature checks before or after the vote

Real runs are on 300 validators, five to a core, one run each. Rows of one table ran on the same machines.

## Problem

At 15,000/s a validator spent 93 to 157 ms of each round in the payload check, mostly waiting for its four neighbours' checks. The broadcast had ended and the collection had not begun.

## Options

| Option | Verdict |
| --- | --- |
| Check everything before the vote | The design up to 342415d, and still that of rules version 0. |
| Vote for the parent, and for the block one round later | Not built. A new block must extend the majority block, so there would be a block only every second round. |
| Vote on the bytes alone; a malformed or forged payload is void, marked in the commit and punished in the schedule | Not built. Replay, catch-up, the indexes and clients would all need a second path for undecodable blocks. |
| Decode before the vote and check only the signatures after it | Chosen (342415d). |

In the chosen form a void block is one whose entries were all dropped, which a leader could always produce with stale nonces. So no format changes, and the schedule needs no new penalty.
A commit with outcomes shows that the signatures were valid, so catch-up and replay still skip them. Without a commit a node always checks; trusting a logged payload is a planted bug that the simulator finds.

The simulator's cost model came first, with 85% and then none of the payload's cost before the vote. Over three seeds, p50 went from 1,215-1,365 ms to 715-770 ms at 15,000/s, and from 320-345 ms to 315-325 ms at 3,000/s.

| 15,000/s offered | final per second | blocks/s | p50 | p99 |
| --- | ---: | ---: | ---: | ---: |
| Before the vote (692a9c5) | 13,703 | 1.9 | 2.1 s | 20 s |
| After it, as a probe without void blocks, a quarter round late | 14,591 | 2.5 | 1.6 s | 8.9 s |

| 15,000/s offered, a later broadcast | final per second | blocks/s | p50 | p99 |
| --- | ---: | ---: | ---: | ---: |
| Before the vote (a2f0a8f) | 12,364 | 1.5 | 3.3 s | 32 s |
| After it, at once | 14,656 | 2.5 | 1.5 s | 3.5 s |

All four used the worker goroutine on one core ([core-effects.md](core-effects.md)). An earlier inline build that checked before the vote reached a p50 of 1.4 s on other machines (31041bc),
so part of this gain may be the worker's cost.

The check starts a quarter of a round after the payload is decoded, so that validators on the same core vote first. That delay's own gain is not measured.

## Cost

A leader that adds one forgery to real transfers delays them by two rounds, where omitting them costs one: entry nodes forward to the next leader before they know that the block is void.
Every validator still spends one signature batch on such a block, and now stores it too. In return it causes no timeout.

## The leader's last step

From its last unit to its sync, a leader took 18 ms at 3,000/s and 74 ms at 15,000/s, mostly for account look-ups and signatures of forwarded transfers. Before that it could not read units for
70 to 150 ms, because it was checking the previous block.

| Option | Verdict |
| --- | --- |
| Build the block when two-thirds of the units are in | Not built. Transfers of late entry nodes would wait a round more. |
| Do not check forwarded signatures | Not built. Any forwarder could void the block. |
| Assemble and discard a block from the batches so far, and keep which signatures were valid | Chosen (5e80af3). The final selection, and so its fairness, is unchanged. |

The same commit postpones the leader's check of the previous block until after its broadcast, since a proposal attests nothing.

Its own gain has no real run yet.
