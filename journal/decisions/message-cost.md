# What a message costs, and the broadcast that follows from it

All runs: 300 validators, five to a one-core virtual machine, single runs of 30 to 60 s. Two runs of one binary differ by about 10%.

## Problem

Shared bodies and columns halved a validator's fixed work, yet the round only went from 109 to 93 ms, and `perf` showed every machine 56% idle.
We took that for a serial path with idle cores. It was wrong: the hosts counted the same machines as 89 to 98% busy. A host charges a machine for the
work that it does for its packets and disk, and stalls the machine for 10 to 60 ms once the total passes one core. No profile inside the guest shows that.

## Measuring the hidden cost

A loop at idle priority counted the time in which it ran, while another process made a fixed load, on eight machines at once. Each row is the
share of the core that the loop lost beyond its 12% without load, as the mean of the eight, for 4 s each.

| load per machine and second | share of the core | each, both ends together |
| --- | ---: | ---: |
| 500 TCP messages of 200 bytes, on idle connections | 32% | 0.64 ms |
| the same with delayed acknowledgments | 30% | 0.60 ms |
| 500 TCP messages of 9 KB | 34% | 0.68 ms |
| the same, seven in a row to one machine | 27% | 0.54 ms |
| 125 TCP messages of 36 KB | 15% | 1.2 ms |
| 500 UDP messages of 200 bytes | 19% | 0.39 ms |
| 71 writes of 40 KB with `fdatasync` | 4% | about 0.5 ms, near the noise |
| the same with `O_DIRECT` | 4 to 5% | no gain |
| 500 timer wake-ups | 5% | 0.1 ms |

So one message costs as much as 40 to 45 KB. [The earlier shapes](dissemination.md) assumed 8 KB. UDP would save 40% of each message, and was not built:
it needs a second port, its own loss recovery and fragmentation at an ordinary MTU.

## Shapes

One run changed the shape every 14 rounds. Proposals had about 40 KB. Medians in milliseconds after the leader began its broadcast:

| shape | relays | 83% have decoded | the collector holds 83% | next broadcast |
| --- | ---: | ---: | ---: | ---: |
| 4 of 7 (before) | 35 | 38 | 78 | 115 |
| 2 of 4 | 32 | 33 | 73 | 101 |
| 2 of 3 | 30 | 34 | 72 | 98 |
| 1 of 2 | 24 | 30 | 67 | 93 |
| 1 of 2 | 16 | 33 | 69 | 96 |
| 1 of 1, a tree | 17 | 29 | 59 | 82 |

**Choice:** the cheapest shape with which at most 2% of the receivers fail when 13.5% of the relays withhold, or 0.3% near a bare quorum. Its cost is the
number of messages that the leader, one relay and five receivers handle in turn, times the cost of one. That gives two whole copies for a usual proposal
and replaces four hand-picked shapes. The tree is faster still, but [loses a subtree to each withholding relay](round-alternatives.md).
Each shard index groups the receivers differently, so a loss hits a few validators in every round instead of a fifth of them in a rare one.

A whole run with two copies had no lower p50 than before (395 against 367 to 414 ms), because the collector then set the pace; see [aggregation.md](aggregation.md).

What failed:

- **Few shards for full blocks.** With 2 of 4 and 3 of 4 at 640 KB, rounds took 0.6 to 2 s, probably because a relay's share exceeded its budget for one leader.
- **Two copies on a slow uplink.** The leader sends 24 copies where 4 of 7 sent 9. The message cost in bytes now shrinks with `peers.uplink_mbit_per_second`.
- **A relay that had the proposal too early.** With whole copies, another relay could deliver an era's last bundle before the leader did. The relay then left
  the era and dropped its own shard: 17 of 300 simulated validators timed out. Relays no longer send whole copies to each other.

## Relay scores

A receiver knows from the signed header which relays owe it a shard, and averages how long each lags behind the first. As leader it avoids those over 25 ms.
A hostile leader can make an honest relay look bad, so at most a third are avoided. We did not measure the scores by themselves.

## Relays near the path

A model of propagation alone: 280 validators, the round trips of the two scenario files, 100 random pairs of leaders, and the mean time until the next
leader holds 229 confirmations. 4 of 7 shards in 5 groups.

| relays | `worldwide`, ms | `wide-area`, ms |
| --- | ---: | ---: |
| random, fixed groups (before) | 263 | 129 |
| none: the lower bound | 194 | 99 |
| the leader's nearest neighbours | 197 | 101 |
| random; each receiver gets the shortest path, at equal loads | 219 | 102 |
| the same, at most 1.5 times an equal load (chosen) | 204 | 101 |
| the same, with no limit | 201 | 101 |
| at most 1.5 times, farthest receivers first | 210 | 101 |

Nearest neighbours need no announcements, but 40 hostile validators at a leader's site would be most of its relays. With random relays and a load limit,
no position or claim raises a hostile validator's share by more than half. A false claim chooses only the claimant's own relays, though it can use up a good
relay's load. We expected serving the farthest receivers first to help; it lost at every limit.

Distances are the kernel's shortest round trips, one byte a peer. They travel in the packet of a unit, and not at all while nine in ten peers are within 16 ms.

## The constant heap

It now applies only once the process has waited for a core twice as long as it has run. On the testbed that ratio is 4 to 6.
