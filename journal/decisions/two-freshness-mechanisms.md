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
