# Connection load

## Problem

In `dense` the mesh never settled: one validator made 3,153 handshakes and 9,441 probes in 6 minutes ([congestion.md](congestion.md)). Every timer was per peer,
and none knew the network's delay. That gave four loops:

| loop | how it fed itself |
| --- | --- |
| Dials | Without a quorum, each missing peer was dialed again after 1 s, with a timeout of 2 s. Once queues delayed a round trip by 2 s, every dial failed and kept them full. |
| User timeout | 5 s without an acknowledgment, or with a zero window, closed a working connection, which added a dial. |
| Retransmissions | The limit of 1 s on the retransmission timeout repeated every segment once round trips exceeded 1 s, also on closed sockets. |
| Probes | Without a quorum, five times as many, and 6 s without an answer closed the connection. |

We had blamed the probes. In the reproduction they were minor, at most 18 a second per validator, beside 49 to 150 failed dials.

## Reproduction

    go test ./internal/p2p -run '^$' -bench MeshLoad -benchtime 1x

It runs 300 meshes in 300 processes on 8 cores, in a network namespace, with a user-space tunnel per core that can drop packets and spend
`BULRUSH_MESH_LOAD_PACKET_COST` on each. There is no consensus, only small messages. The phases are a cold start, steady rounds, a restart of 51, a silent
50/50 partition of 20 s, and 15 s at 300 µs a packet. With 37 validators to a core it is harsher than `dense`, so its times are not predictions.
The machine, an AMD EPYC VM, ran other jobs on its other cores.

## Design

| part | rule |
| --- | --- |
| Handshakes | Dials and inbound handshakes share one rate: 25/s, or 100/s for a node that lacks a quorum or is catching up. Inbound ones get three grants of four, the peer with the oldest grant first ([review.md](review.md)). At most 32 dials are in progress. |
| Retries | 5/s for all unreachable peers together. Each one that connects again allows 4 more, so a heal spreads exponentially and a failure allows nothing. |
| Probes | 2/s for all connections together, with or without a quorum. The timeout is 30 s, and a paused reader sends pongs unasked. |
| Dead paths | `TCP_INFO` is read once a second for connections with unacknowledged data. Retransmitting without progress for 4 s closes the connection. This costs no packet, and neither a zero window nor an unscheduled process counts. |
| Network delay | The lower quartile of the probe and connect times of the last 5 s, one per peer, at most 4 s. It lengthens the timeouts and the retransmission limit, and above 300 ms it lowers the handshake rate. |
| Closing | Refused, dead, replaced and blocked connections end with a reset, so the kernel stops sending for them. |

## Steps

300 validators, single runs. Handshakes are per validator and slightly undercounted at the start, which is timed from the launch of the last process.

| packet cost | variant | cold start | other phases |
| --- | --- | --- | --- |
| 30 µs | before | 1 connection of 299 after 40 s; 142 failed dials a second | never more than 3 connections |
| 30 µs | the three rates and `TCP_INFO`; the delay from the kernel's round-trip estimate | quorums after 35.6 s; 419 handshakes | the partition was not detected: 291 connections after 20 s |
| 30 µs | also: a dial counts from its SYN, no retransmission limit during handshakes, a rate that falls with the delay | 26.8 s; 269 | not run |
| 30 µs | also: the delay from probes and connects | 25.3 s; 283 | partition detected; quorums 15.3 s after the heal |
| none | before | 51 connections after 40 s; 487 handshakes | never a quorum everywhere, never more than 119 connections |
| none | the previous variant | 9.3 s; 218 | heal 6.6 s; 50 handshakes after the overload |
| none | also: a stall keeps its highest delay, and each end retries its own half first (shipped) | 11.1 s; 205 | heal 5.8 s; no connection lost in or after the overload |

The changes within one row were not measured separately. What failed:

- **The kernel's round-trip estimate.** It moves by an eighth per sample, and most connections carry about one message a minute. Connections made
  during an overload kept reporting it long afterwards, which held the timeouts at their maximum.
- **Rates alone.** In the second row there were 1.9 million retransmissions for 2.3 million other segments, half of them SYNs and SYN-ACKs.
- **A timeout that follows the current delay.** It shrank when the overload ended, before the kernel's next retransmission.
- **Retrying the own half first** was meant to avoid crossed dials. A heal took 178 handshakes instead of 179, for 150 connections, so it has no shown gain at 300 validators.

## Cost where the old code worked

The same benchmark with its constants changed to 96 validators and 16 restarts, at 100 µs a packet. The versions alternated: two runs before and three after,
the first of them without the last step above. Times have a resolution of 0.25 s, and rates are per validator.

| measure | before | after |
| --- | --- | --- |
| cold start, until all have a quorum | 2.3 to 2.5 s | 2.3 to 2.5 s |
| steady: probes / all packets per second | 6.7 / 38 | 1.9 to 2.0 / 23 |
| partition: failed dials / packets per second | 20 to 21 / 129 to 130 | 5.6 to 6.0 / 30 to 31 |
| overload: probes / packets per second | 42 / 166 to 167 | 2.0 / 33 to 34 |
| heal, until all have a quorum / all connections | 1.0 s / 1.5 to 1.8 s | 1.0 to 1.3 s / 1.5 to 1.8 s |
| heal: handshakes for 48 connections | 49 to 50 | 57 to 60 |
| restart, until all connections | 0.8 to 1.0 s | 1.5 to 2.0 s |
| restart: peak handshakes per second of a live validator | 34 to 36 | 32 to 38 |

A restart of 16 is too small to show the pacing. At 300 validators the 51 had a quorum after 4.5 to 5.3 s and all connections after 8.0 to 8.8 s, and
live validators peaked at 25 to 26 handshakes a second. The old code has no figure there, because its mesh never formed.

## Not built, and left open

- **Keeping connections through a partition** would save the handshakes. But each would retransmit once a second throughout, or on kernels before 6.15 wait
  up to 2 minutes after the heal, and then deliver stale messages.
- **Crossed dials** waste about a fifth of the handshakes after a heal. The arbiter could refuse them before TLS.
- **A blocked equivocator** costs an accept, a MAC and a reset per attempt, and no TLS. The testbed's bombers obey the backoff of one minute: in `dense`
  at 30 validators, no validator of the `honest` group rejected more than 13 connections in 100 s. One that ignores it still costs its packets, which only a firewall can prevent.
- **Hostile validators** can raise the network delay while they supply over three-quarters of the recent samples. That is bounded by a path timeout of 20 s and
  a thirteenth of the handshake rate. Only the order of handshakes is tested at that rate.
- A stopped process whose kernel still acknowledges stays connected until a probe times out, which can take 3 minutes at 300 validators.
- Outside Linux only probes detect a dead path, now after 30 s instead of 6.
- One-way loss has a test on one connection. Flapping ran only through the testbed's proxy, at 20 validators.

## Keeping connections through a partition

Three items above were built later. A dead path was noticed after 5 s, and a heal of two halves then cost 178 handshakes per validator.

| part | rule |
| --- | --- |
| Detection | `TCP_INFO` is read every 250 ms. After 500 ms of retransmitting without progress the peer counts as unreachable: 0.7 to 0.95 s after the first lost packet, by arithmetic. No packet is added. |
| Keeping | The connection stays. Linux 6.15 can cap the retransmission timeout at 1 s, so it resumes about 1 s after the heal. After 3 s new messages are dropped, so few stale ones arrive. If the kernel's timeout exceeds 2 s, the connection is closed as before. |
| Replacing | A middlebox may forget a connection for good. So a dead peer is also dialed, at the usual 5 retries a second. If that succeeds, the old connection gets 1.5 s to recover before the handshake starts. Without that wait, the retries that a heal sets off would replace connections that were about to resume. |
| Start | The high handshake rate ended with the quorum, so the last third of the connections took 4 s at 25/s. It now lasts 3 s longer: 299 dials take 3 s instead of about 5, in virtual time. |
| Probes | A connection is probed after 300 ms of silence per validator instead of 50. At 0.64 ms a message, two probes a second cost five validators 1.3% of their core. |

The price is one retransmission a second for each cut connection that has data in flight. An idle connection is not checked until it is used. Probing all of them after
the first failures would cost 90,000 exchanges, which any peer could set off, and the DAG shows an absent validator sooner. Tests with packet filters cover one connection;
`BenchmarkMeshLoad` was not run again.

## Memory per connection

`crypto/tls` keeps a read buffer of about twice the largest record. `go test ./internal/peer/mesh -run '^$' -bench Relay/direct -cpu 1 -benchtime 200x`, alternating, two runs each:

| largest record | KiB per connection, with its goroutine | CPU time to relay 8 KB to 299 peers |
| --- | --- | --- |
| 16 KiB | 54.1, 54.2 | 13.6, 13.8 ms |
| 4 KiB (shipped) | 23.4, 23.6 | 13.7, 14.0 ms |

That is 23 MiB for 1,000 validators. One poller for all sockets would save the 8 KiB stacks too, but `crypto/tls` needs a blocking reader.

## Settings of peer connections in 0.5.0

As of the commit "Record each change's gain in peak, and the new defaults".

| work | limit per node |
| --- | --- |
| dials and validators' inbound handshakes | 25/s, or 100/s while `catching_up` or `no_quorum` and for 3 s afterwards; lower in proportion once round trips exceed 300 ms. A first dial that ends within 100 ms is free. The validator whose last inbound handshake is the oldest goes first. |
| unsolicited packets of validators, from 64 validators on | An equal share of 1,200/s each, and a common reserve of 150/s and the shards of decoded proposals. While that is empty, a validator above its share is disconnected for 10 s or more. |
| repeated dials of unreachable validators | 5/s, and 4 more for each one that connects again |
| probes of silent connections | 2/s, the longest silent first |
| one dial | 30 s to resolve a host name, and 2 s for each of up to 8 of its addresses, which start 250 ms apart. Addresses at which a handshake failed come last, one at a time. |
| reading from observers | 2 MiB/s and 2,000 messages/s. Each slot has at least an equal share, and at most half. |
| observer slots | `peers.max_observers`. When none is free, a newcomer takes one from a source network or address that holds at least two more than its own. Otherwise its host waits: half of the slots are leased to the waiting hosts for at least 30 s each, round-robin by /16 network (IPv6: /32). |

| condition | result |
| --- | --- |
| The peer's host acknowledges nothing | About 1 s after the first lost packet the peer counts as unreachable, or later if round trips are long. The connection is kept for up to 15 min, and replaced if a new one succeeds first. |
| The peer's process responds to no probe | The connection is closed 30 s after the probe. On Linux, an observer turns to another validator after 2 s. |
| The peer's process reads nothing | The connection is closed after 15 min. |
| The two ends have no protocol version in common | `bulrush peers` and the log name the versions of both, and `bulrush status` the weight that is missing. Otherwise they use the highest common one. |
| Two processes have one validator key | The process that its lease names gets the validator's connection. The other is served as an observer, in a slot of its own, until that connection fails or the lease moves. |
| An observer reports `no_quorum` | It replaces one of its validators every 2 s at first, and then every 10 s. It dials a replaced one again after 10 s, or after 2 s if it finds no other. |

The first and third rows need Linux. With 300 validators, a connection without traffic is probed every 90 to 250 s, so a firewall should keep idle connections
for 5 min. On Linux 6.15 and later, connections resume about 1 s after an outage, without handshakes. Older kernels retransmit too rarely for that, so the node closes them after a few seconds and dials again.
