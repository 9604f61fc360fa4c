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
