# Shard counts and relays

[coded-broadcast.md](coded-broadcast.md) covers the code itself. This entry is about who sends what to whom.

## Groups

If every relay forwards to all 299 peers, its machine is busy for 300 messages and is late for the round, and every validator receives every shard.
So the receivers are split into groups, each with its own relays and at least 1.5 times the shards that it needs. More groups spread the work,
and cost the leader more bytes.

`steady` at 300 validators, proposals of about 75 KB, milliseconds after the broadcast starts. The two ran at the same time on different machines.

| shape | messages a validator receives | messages a relay sends | half decoded | 88% confirmed | p50 |
| --- | ---: | ---: | ---: | ---: | ---: |
| 7 of 12, in 2 groups | 12 | 150 | 42 | 144 | 1,029 |
| 4 of 7, in 5 groups | 7 | 60 | 31 | 117 | 990 |

With 5% of the relays withholding, a group of the second shape fails in 0.02% of rounds. With 30% both shapes fail in about 12% of groups, which then fetch.
The price was the re-encoding check over 8.75 times the data, 4% of a validator's CPU time, until [all groups got the same shards](coded-broadcast.md).

Larger proposals use 8 of 12 in 4 groups and 14 of 21 in 3. These two shapes come from the measured costs (150 µs a message, 65 MB/s a machine), and [three other shapes](round-latency.md#more-that-did-not-help) were no better for full blocks.

## Relays are the leader's choice

A committee from the schedule would contain absent validators. The leader instead draws relays among those that are connected and have a recent unit, and
lists them in the signed shard header. The next leader is never a relay, and gets the proposal whole.

## No relay tree

A tree sends each validator one message instead of seven, but its first level takes the whole proposal per child, and one withholding node loses its subtree
until a timeout. With 10 withholders among 280 and 17 inner nodes, that is about 46% of rounds. We first rejected it on that arithmetic, and later [built and measured it](round-alternatives.md).
Sending directly, the one-level tree, is measured in [round-modes.md](round-modes.md). It is used when it totals less than 384 KiB.

## Settings of dissemination in 0.5.0

As of the commit "Record each change's gain in peak, and the new defaults".

| subject | rule |
| --- | --- |
| Broadcast | Up to 384 KiB in total, a leader sends its bundle directly. Otherwise it signs Reed-Solomon shards and sends each to several random relays, which share the receivers. The next leader also gets the whole bundle. |
| Code | The cheapest with which 2% of the receivers fail when 13.5% of the relays withhold, or 0.3% near a bare quorum. A usual bundle travels as two whole copies. A lower `peers.uplink_mbit_per_second` selects more and smaller shards. |
| Relays | Validators that were on time, without those whose shards lagged most for this leader, up to a third. A relay forwards only verified shards from the leader, at most 4 rounds ahead and within the leader's budget. In a timely round it forwards no proposal that exceeds the payload limit by 512 bytes per validator, and by 64 KiB. |
| Distance | If over a tenth of its peers are more than 16 ms away, a validator tells the leaders its round-trip times. A leader then gives each receiver the relay with the shortest path, and no relay over 1.5 times an equal share. |
| Sparse links | A validator that has lacked direct links to a quorum for 3 s tells its peers, and repeats that every 2 s. It, and a validator whose peers with over a third of the weight say so, polls for units throughout each round, at most every 10 ms or 0.25 ms per validator. It sends its own units with each poll, accepts unsolicited ones, and gives a disconnected leader its timeout. |
| Datagrams | From 64 validators on, a shard, a forward or a new unit that fits in one packet travels as an encrypted UDP datagram, and is not repeated. It takes TCP after a timeout, near a bare quorum, and unless the peer has acknowledged a datagram in the last 25 s. |
| Aggregators | From 432 validators on, a unit reaches a near collector through two aggregators that are drawn from the round. A tag from the connection between sender and collector lets them drop it, but not change or repeat it. |
