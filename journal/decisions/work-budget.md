# Charging peers for CPU time

## Problem

Peers had budgets of bytes and messages. One header, repeated 4,096 times with four evidence records in its block, is 412 KB and 36,864 valid signatures. Two of 15 validators that sent it
at half of their byte budget took the network from 34 blocks a second to 0.3, without a penalty. Dropping repeats does not help, because distinct headers cost the same.

## Design

A fixed rate of checks cannot work: an honest leader brings 300 at once, and a returning node fetches 77,000. So work is charged before it is done and refunded as far as it was of use.
The rates then limit only waste, and can be low. A token is one batched signature check.

| message | work | charged as |
| --- | --- | --- |
| Units, bundle, unit response | A check for each new header, certificate signature and evidence header; hashing each panorama | Tokens, refunded for what enters the DAG |
| The same | Decoding duplicates, and messages that are then dropped | A token per 8 items. Without tokens, a large message is not decoded. |
| The same | Retrying a pending unit after each of its 300 dependencies | Now once per message |
| Bundle that never resolves | Requests to other peers | Only an awaited leader's bundle causes any before a timeout. |
| Response that nobody requested | Decoding | Dropped by its first byte |
| Shard | An unbatched check, a matrix and the hashes of all shards | Tokens of the leader, per root. Charging the sender would let a leader drain honest relays. |
| Tip or window request | Checks, a signature and a log sync | Tokens |
| Checkpoint, tip conflict, endorsement | Checks | Tokens |
| Unit, payload or evidence request | Scanning the DAG, reading the disk, sending | Bytes in the [send scheduler](flow-control.md), also for a block that was read and not sent |
| Payload response | One hash | A mismatch is penalized. |
| Forward | Decoding; checks of what is selected | [The pool's limits](mempool.md) |

A message that no honest node can build, above about 10,000 tokens, is penalized. Any other message over the budget is dropped, and a bundle is reduced to its proposal, so an honest one costs a fetch.

## Steps

`bulrush-sim latency`, scenario `signature-flood`: 100 validators with CPU costs, of which 13 send bundles sized to fit whatever budget is left. 6 s, seed 1, one run each.

| step | p50 | p99 |
| --- | ---: | ---: |
| Each peer saves enough for the largest honest message, and large messages share 6,000 tokens/s (7229e24) | 5.7 s | 10.3 s |
| Only a response or the awaited leader's bundle may be that large; others save 1,024 + 4n and share 1,500/s (e92a294, which also has the new pacemaker) | 335 ms | 665 ms |
| No fetch for a bundle that is not awaited (9db52b3): 173 requests per node become 2 | 290 ms | 635 ms |
| No attack, before the new pacemaker | 235 ms | 345 ms |

The first row was a wrong guess. Its average rate was harmless, but what peers have saved lasts for minutes, and 10,000 checks in one batch hold up five validators on a core for half a second.
What remains is the cost of receiving 3.4 MB/s.

With real processes, `scenarios/signature-flood.yaml` for 30 s on a shared 32-core machine, at 7229e24: all 15,000 transfers final, 29.2 blocks a second, p99 385 ms, while each node received 39 Mbit/s.

## Floods of messages

We first left the cost of receiving alone, because an attacker can send stale shards or forwards instead. Then the testbed showed that one message costs as much as 300 signature checks.
So a peer that has used up its tokens is no longer read, for up to 4 s at a time (863f0c5). In the scenario above, p99 is then 330 ms beside 230 ms without the attack, on the same commit.
The simulator fails a run in which this happens to an honest peer, and none did.

## Not solved

- Messages that cost no tokens are limited only by the mesh: 40 of 300 validators may send each node about 10 MiB/s and 4,000 messages a second. A limit that follows the median peer would cover them,
  but an honest relay near a node may send it many times the median.
- Requests within the budget are served. `request-flood` at 100 validators has a p99 of 495 ms in 12 s.

## Settings of the limits per peer in 0.5.0

As of the commit "Record each change's gain in peak, and the new defaults".

| resource | limit per peer |
| --- | --- |
| units that wait for dependencies | 256 KiB, for 4 rounds |
| payloads of its proposals that are received but not loaded | 3, in memory |
| its parts | one for each round among whose first five leaders it is; 12 MiB in memory for all validators, nearest rounds first |
| messages of the next era | 4 messages, 192 KiB |
| CPU time that adds nothing to the DAG, in signature checks | its share of 4,500/s, at least 15/s, for each of small, large and awaited messages. Large ones also share 1,500/s among all peers. |
| units and payloads served on request | its share of 4 MiB/s, at least 8 KiB/s; all peers share 256 KiB/s more |
| shards relayed for it as leader | its share, by weight, of 24 MiB/s, with a burst of one full proposal |
| transfers admitted for a validator that reaches no quorum | 64 KiB/s |
| window certificates | one per `K` units, at most 19.8 KB each, until the era ends |
| bytes and messages read | 48 MiB/s for each of up to 4 cores and 30,000/s, divided by `n`, at least 128 KiB/s and 100/s |
| incomplete messages | one per lane. When the lane's memory is full, the peer whose messages were incomplete the longest loses its message. |
| evidence | one record of two headers, about 550 bytes, kept for good |

A share of those rates is half by weight and half equal. CPU time is charged before the work and refunded as far as the work was of use (each message kind).
A node stops reading, for up to 4 s at a time, from a peer that has used up that budget.
