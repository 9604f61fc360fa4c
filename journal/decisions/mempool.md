# Forwarding and block space

## Problem

Gossip would deliver every transfer to 300 validators twice: once alone and once in a block. So the entry node keeps a transfer and sends it to
each next leader until a block has it. That survives censoring leaders, but a backlog is sent again every round, and a leader must divide
a full block among forwarders that it cannot trust.

## Dividing a full block

The first rule was equal shares. It looked fair and passed its tests with uniform traffic. With Zipf traffic the busiest sender has about 5% of
all transfers and one entry node, which got 1/300 of a full block until every other backlog was gone. That sender alone sets the p99.

p99 delay in `BenchmarkBurst`, before the payload window existed:

| rule | 35 µs per transfer | 45 µs | refusals per transfer at 45 µs |
| --- | --- | --- | --- |
| equal shares | 3.1 s | 5.3 s | 0.115 |
| half equal, half proportional to the batch size | 2.3 s | 3.6 s | 0.002 |
| the same, with the forward limit from the node's fraction of recent blocks (chosen) | 2.3 s | 3.6 s | 0.007 |
| the same with a quarter equal | 2.2 s | 3.5 s | 0.0004 |
| one FIFO queue | 1.7 s | 2.2 s | |

The fraction lets a node keep its share when blocks grow; at 35 µs it cut refusals from 0.08% to 0.002%. The price of the proportional half is
that flooding forwarders can take most of it, so an honest forwarder is guaranteed half of an equal share instead of a whole one. A quarter
would halve that again for 0.1 s. In a smaller model, a forward limit of 4 times the share gained 9% and nearly tripled the leader's traffic.

## The payload window

The limits first followed executed blocks only. With five validators on 6 Mbit/s links and 12,000 transfers/s offered, a full block took longer
than the leader timeout, nothing was executed, the limits never fell, and throughput was 7/s. With a window that shrinks at timeouts, each variant
below sustained 1,060 to 1,440/s on those links.

| variant | p99 in `BenchmarkBurst` at 20 / 35 / 45 µs |
| --- | --- |
| no window | not run / 2.3 / 3.6 s |
| every timeout shrinks it; growth follows the second largest recent block | 2.5 / 3.3 / 4.8 s |
| timeouts within 4 blocks of another shrink it | 1.9 / 2.9 / 4.1 s |
| only consecutive timeouts shrink it (chosen) | 1.5 / 2.5 / 3.6 s |

A silent leader causes one timeout and a backlog, which is the worst moment to shrink. On the slow links the chosen variant lets rounds grow
to seconds, and accepted transfers waited 13 to 30 s at the median, against 6 s when every timeout counted (the timeout's own backoff also changed
in between). A target for the round duration would bound that wait. It was rejected because rounds that are slow for another reason, such
as an attack, would then cut throughput below the offered load.

## Hostile forwarders

The leader used to resolve every forwarded transfer, select twice, and then fall back to those that it had verified. Two forgeries used up both
selections, and transfers behind a nonce gap were never verified, so they were free to send.

Verifying both candidates of a contested nonce would not help against forgeries that take the block's space. A record of each forwarder's usable
fraction learns too slowly, because a validator leads once in 300 rounds. So the leader reads in passes, reads further only where transfers were usable, and repeats
a pass's selection after each forgery. A transfer that loses to another with its nonce counts as usable, or double spends could limit honest forwarders.

In `BenchmarkUnusableForwards`, 40 batches of 800 took a turn from 0.9 to 1.2 ms to 28 to 34 ms. They now take it from 0.8 to 1.3 ms to 2.0 to 3.1 ms.

## The wait under overload

`TestOverload` had uniform senders and skipped the onset. With Zipf senders, the busiest one fills its pool while blocks still have space, and then
gets one turn among all others. `BenchmarkOverload` at 45 µs, with rounds of 0.45 s, each row on top of the one before:

| change | p50 | p99 | longest |
| --- | ---: | ---: | ---: |
| senders take turns | 1.3 s | 13.9 s | 24 s |
| half of a batch is the oldest transfers | 2.7 s | 4.9 s | 24 s |
| a backlog enlarges the batch | 2.6 s | 4.5 s | 10 s |
| no minimum of 256 in a saturated pool | 2.2 s | 4.4 s | 8 s |
| seven eighths oldest, and stated backlogs (below) | 2.2 s | 4.0 s | 12 s |

We thought that this settled the busy senders. On 300 validators at 15,000/s, just above their capacity, p50 was 1.6 s and p99 8.9 s. "In proportion to the batch"
is not in proportion to the backlog: light nodes offered all of theirs, and the busiest a third. `BenchmarkBurst` at 62 µs, with 80 rounds and one silent leader
in 40, reproduces it. One FIFO queue has a p99 of 2.3 s there.

| change, each by itself unless stated | p99, 300 entry nodes | p99, 24 | forwards per transfer |
| --- | ---: | ---: | ---: |
| none | 4.5 s | 5.1 s | 1.3 |
| forward the whole backlog | 3.3 s | 3.2 s | 1.9 |
| reserve a quarter of the block instead of half | 4.1 s | 4.9 s | 1.4 |
| seven eighths of a batch are the oldest | 4.1 s | 3.8 s | 1.3 |
| all three | 2.7 s | 2.5 s | 1.9 |
| seven eighths, and the batch states its backlog (chosen) | 3.0 s | 2.7 s | 1.4 |

A stated backlog costs a liar nothing, so the backlogs count for at most six blocks together. Flooding forwarders could already claim four.
