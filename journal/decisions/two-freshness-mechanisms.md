# Two freshness mechanisms instead of seven

## Problem

Blocks had no time. So a node estimated its age from signed statements, citations of its own units, lags that peers
stated, a heartbeat, and two new blocks, beside the read index and the start-up barrier. Each covered a gap of another.
Peers of earlier releases counted as confirming, which let old reads pass as current. The heartbeat used the monotonic
clock, which can stop during system sleep.

## Staleness: options

| option | result |
| --- | --- |
| Clock minus block time, alone | A node with a fast clock never serves. After a stall, and under backup leaders, blocks repeat an old time. |
| Also treat a block time in the future as stale | A third with fast clocks could take every other node out of service for as long as their error. |
| A limit of 5 s, to cover pauses too | At 300 validators one read index by every node is 1,200 packets each. By the simulator's cost table that is 2 s of a shared core, and slow rounds would start it everywhere at once. Estimated, not run. |
| **Block time, capped by the block's arrival, with the read index as the fallback** | Chosen. A right clock needs no message. A fast one costs one read index per 7 s. A slow one still notices stalls and pauses, but not a delayed chain. |

The tracker publishes one wall time at which the state expires, at most 5 s ahead. API calls compare it with the clock, so
a pause or a sleep needs no monitor. The fallback waits up to 2 s, so that a resuming chain does not start it on every node.
A fixed 2 s kept four validators with idle rounds of 5 s out of service after a stall, so the wait grows with their number.

I first let a validator count its start as current, because of the start-up barrier. The simulator's `freshness` check
refuted that: in a stall one node may have finalized a block that no quorum reports.

## Linearizable reads: options

Nonces in blocks need no signatures, but add up to 4.8 KB to a block and make each read wait for a block: 0.25 to 0.5 s on
an idle chain. The read index takes one or two round trips and existed already, so it stays. The wait for two new
blocks before it only covered peers of earlier releases, and is gone.
On seven idle validators on loopback, such a read now takes 2.1 ms at a validator and 2.7 ms at a standby (medians of 50).

## A hole that leases opened

A statement says "this key has voted for no transfer above h". With leases, a cut-off former holder can say that while its
successor votes. Such a key counts like a hostile one in the intersection of two quorums: with one of each among four
validators, a read missed a final transfer.

My first idea was to compare each statement with the reader's lease table. But a reader can have executed an era's last
block without its checkpoint, and then has the old table. The rule now needs nothing from the reader:

1. Only the home of the era's lease signs, and the statement names the era.
2. A validator signs none once it has voted for a last block that may be final.
3. The quorum must be from one era. It intersects the voters of that era's last block, so the era had not ended.

A read that begins in the last round of an era therefore waits for its retry, 0.5 s later.

## Settings of freshness and the read index in 0.5.0

As of the commit "Record each change's gain in peak, and the new defaults".

| condition | result |
| --- | --- |
| The age reaches 10 s, or eight idle rounds if that is longer | The state is stale: reads have `is_stale`, transfers are refused and `/readyz` fails. A validator keeps signing. |
| The process does not run for 5 s, or the machine sleeps | The same, from the first call afterwards |
| The age is back under 3 s | The node serves again. |
| The state has been stale, or over 5 s old, for 20 ms per validator, and at most 2 s | The node runs the read index, and counts its age from the nonce. So a fast clock costs messages, but not service. |

1. After the call has begun, the node draws a nonce. A validator sends its digest to all validators. An observer, a standby, or a validator that reaches no quorum has a peer do that. An upstream observer sends one digest for all its observers' nonces.
2. Each signs its era, and the greater of its certified height and the highest block with transfers that it has voted for. Only the home of the era's lease signs, and only until it votes for the era's last block.
3. The read continues once the heights of a quorum from one era are final at 33% on the node. It asks again every 0.5 s, and fails with `no_quorum` after 30 s.

A voting validator also accepts the votes of a quorum that cites a unit that it signed after the call, so sparse links suffice. Any other node needs a quorum within two hops, and an observer replaces peers after 5 s without one.
Concurrent reads share one collection per 5 ms per validator, and at least 50 ms. Without reads, nothing is sent.
