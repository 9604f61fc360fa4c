# Congestion collapse

The full rounds and the timeout rules of this entry were later replaced by [one pacemaker](pacemaker.md).

## Problem

The simulator's networks have no CPU limit, and every one of its runs recovered. On 60 one-core machines, a `fork-bomb` run did not. A hostile leader's partial
broadcast, at about the time of a network reconfiguration, made one round time out, and no block was final for the remaining 85 s. Our independent checker found the same with 5 validators on 6 Mbit/s links:
at 12,000 transfers a second, throughput fell to zero, not to the peak.

The per-round trace showed four loops, each of which turned a timeout into more work:

| loop | evidence |
| --- | --- |
| The backlog filled the next block, which took longer than the timeout, so the backup leaders broadcast full blocks too. | Three proposals of 700 to 850 KB in one round. |
| Rounds that time out gave no sample, so the timeout stayed at twice the old median, and each round ended in a full round of 2.5 s. | 20 stalls per validator in 90 s. |
| Requests were repeated to other peers while the answers were still queued. | 277 unit requests per validator. |
| A bomber was exposed during a full round. Each blocked node asked another holder, and each holder collected its own 201 endorsements. | 5 collections and 3,870 endorsements per validator, for 4 accepted forks. |

Our wrong guess in the design was that a median that a minority cannot inflate is enough. It also has to rise when no round succeeds.

## Changes

| change | rule |
| --- | --- |
| Payload window | A payload is at most twice the recent ones. From the second timeout in a row the limit halves, and forwards shrink with it ([mempool.md](mempool.md)). |
| Timeouts | The second timeout of a round, each later one and a stall double the estimate, up to 8 times. Each timely round undoes one doubling. One silent leader changes nothing. |
| Requests | The interval doubles with every two unanswered requests. |
| Tips | A blocked node asks the bundle's leader, which collects once for all. Other holders wait up to 10 ms per validator before they collect. |

The payload window alone took the 5-validator case from 0 to 1,300 transfers a second. The four were measured at 300 validators only together, after a 30 s
partition: before, blocks came every 1 to 5 s until the next partition 35 s later; after, the network was back at full pace about 25 s after the heal.

## What is left

At ten validators a core the connection layer had a loop of its own. In one run the mesh was still forming when the bombers started, and it never settled:
a validator made 3,153 handshakes and 9,441 probes in 6 minutes, and reached round 7. We suspected the probes.
The main cause was the dials, which are now paced ([connection-load.md](connection-load.md)).

At 15,000 transfers a second on one core, full blocks take over a second and the network orders about 7,500 a second while validators use a third of
each core. Broadcast, validation and collection run one after another, so overlapping one block's broadcast with the last one's validation is the next thing to try.

A full round costs 2.5 s at 300 validators on this testbed, and is still what a stall falls back to. A bomber that starts during one can give every
validator another first chain, and then up to n tips are really needed.

## Busy senders in a burst

In `burst` (a474439), blocks were two-thirds full, yet a tenth of the transfers waited over 10 s and p99 was 25 s. The cause is inferred from the code and the time series; a reproduction on one
machine was invalid, because the machine was overloaded. Two slow ramps follow a refusal of a busy sender:

- Its next entry node has no share of recent blocks, and so admitted about 800 transfers where the sender needs 2,000 in flight. A pool now also admits the free space of recent blocks. This gain is not measured.
- The client's window for the sender fell to 16 and then grew by half per latency, even after all refusals had ended. It now reopens to 256 and triples once under 0.5% of responses are refusals.
  In `go test ./client -run TestLatency/brief -model-duration 25s -v`, three runs each, p90 went from 4.4-4.8 s to 3.0-3.3 s, and p99 from 6.7-7.3 s to 5.7-5.9 s.

A floor of 512 whenever under a quarter of responses were refusals failed: in a real overload it raised the copies per transfer from 1.28 to 2.24. Reopening to 1,024 reached 1.5 in some runs.
