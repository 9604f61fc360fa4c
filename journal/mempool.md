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
