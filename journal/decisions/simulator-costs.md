# CPU costs in the simulator

## Problem

Computation took no virtual time, so a message cost only its bytes. The simulator preferred a witness step and 32 shards, and both lost on real machines
([round-alternatives.md](round-alternatives.md), [resumption.md](resumption.md)). It never showed the [congestion collapse](congestion.md).

## Model

Honest nodes share cores. A core has one time at which its charged work ends, and a run queue. A step runs to completion, the leader's first, and each message leaves when the work before it is done.
Received packets are charged on arrival, as the kernel's work is. Costs are constants per packet, byte, signature and payload byte, so runs stay deterministic.

We did not build two other options. Charging measured CPU time would make runs irreproducible. Time slices would multiply the events, and validators ask for slices that outlast a step.

## Calibration

The model ran on commit `8f26217`, whose protocol is that of `c0ae835`: `bulrush-sim latency --validators 300`, 4 to 6 s per rate, 42 s of `outage` and 60 s of `slow-leaders`, seed 1.
The testbed figures are single runs on 60 one-core machines. Mean round in ms:

| packet sent / received, signature, KiB sent / received (µs) | 100/s | 3,000/s | 9,000/s | 15,000/s | 260 up | 210 up | `slow-leaders` |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| testbed | 79 | 98, 109 | 185 | 312 | 106 | 244 | 345 |
| 80 / 80, 8, 13 / 9 | 64 | 81 | 142 | 444 | | | |
| 120 / 120, 10, 11 / 7 | 83 | 93 | 153 | 363 | 106 | 218 | 375 |
| 360 / 120, 6, 7 / 6 | 97 | 108 | 222 | 500 | | | |
| 260 / 120, 7, 7 / 5 (chosen) | 86 | 95 | 148 | 352 | 109 | 225 | 705 |

The first row has the costs of the step benchmark. The third follows a later measurement on the machines: 0.64 ms for a message at both ends, and 14 µs per KB.
The four rates were used for the fit; `outage` and `slow-leaders` were not. The payload's cost went from 50 to 42 µs per KiB along the way.

In `slow-leaders` the attackers' delay follows the estimate that it raises, so a cluster of their turns dominates a minute. Seeds 2 and 3, run after the correction below, gave 264 and 212 ms.
The three together have a mean round of 302 ms. So the model is within 30% over seeds, but not in each.

## What it does not reproduce

- Tails. With 210 up the p50 is 1.0 s in both, but the p99 is 1.35 s against 2.6 s. The machines' host stalls them for 10 to 60 ms, and clients fail over.
- The return of 70 paused validators: rounds of 127 ms against 556 ms. Handshakes are free, and the simulated pause was under a third as long.
- The fake pool has no payload window, so a slow round makes a larger next block than in a node.

## A wrong guess

We first charged a packet unless the previous message had the same receiver. An attacker's burst of five shards to every peer then cost five packets each, and eleven such attackers
saturated every core: a run at 100 validators missed its 10 s. The transport writes once per peer and flush. With one packet per connection and step, that run resumes in 0.9 s.

## Settings of the cost model in 0.5.0

As of the commit "Record each change's gain in peak, and the new defaults".

Honest nodes share cores, five to one in the latency scenarios. A core runs one node's step at a time, the leader's first, and is up to 60% slower than the table.
Attackers compute for free. The model was fitted to the mean rounds of 300 validators on the testbed, within 30%.

| work | µs |
| --- | ---: |
| Packet, sent / received | 260 / 120 |
| KiB, sent / received | 7 / 5 |
| Batch of signatures / each signature with its unit | 45 / 7 |
| KiB of payload, validated and executed | 42 |
| Step / log sync | 30 / 400 |
