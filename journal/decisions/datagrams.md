# Datagrams for the messages of a round

## Questions for many machines

On loopback a packet is nearly free, so one machine cannot show what it costs where packets use the validators' own core.
How does a testbed machine divide its time, and which of the collector's and the broadcast's costs can be removed? The testbed's 63 machines are the smallest set that runs its scenarios as defined.

## Problem

Half of a round passed after 200 validators had sent their confirmations. A count of one machine's packets showed that half of them were TCP's acknowledgments:
nearly every message is the only one on its connection for seconds.

## Options

Each table is one run of 300 validators at 3,000 transfers/s that changed the variant every 2 s, so its rows share their machines. Rounds are in ms.

| `steady`, AVX2 | mean | median |
| --- | ---: | ---: |
| before | 85.8 | 80.7 |
| a code for 0.2% or 1.9% of withholding relays instead of 13.5% | 84.7, 81.9 | 79.9, 77.6 |
| TLS records of 16 KiB instead of 4 | 86.5 | 82.4 |

At 12,000/s the same four had means of 329, 337, 331 and 320. So the code's redundancy, which we had expected to be a third of a burst's round, costs almost nothing.

| `steady`, IFMA, a prototype with one unauthenticated socket | mean | 90th percentile | the collector has a quorum |
| --- | ---: | ---: | ---: |
| TCP | 72.1 | 101 | 51.8 |
| confirmations and forwards as datagrams | 57.3 | 73 | 40.1 |
| and shards | 53.0 | 66 | 36.9 |
| and the collector verifies in batches of up to 128 | 53.5 | 66 | 37.5 |

| `fork-bomb`, IFMA, faster machines, the shipped code | mean | 90th percentile | p50 of a transfer |
| --- | ---: | ---: | ---: |
| TCP | 55.8 | 82 | 175 |
| datagrams (chosen) | 50.9 | 70 | 165 |
| and two layers of 12 [aggregators](aggregation.md) | 52.7 | 69 | 165 |
| and one layer | 60.6 | 83 | 199 |
| datagrams, and no wait for a margin of units | 52.2 | 71 | 173 |

So the gain is 9 to 26%, more on slower machines. Two separate runs on those faster machines showed none (53.6 and 53.9 ms), so runs differ by as much as that gain.
With an MTU of 1,500 a shard exceeds a packet and takes TCP, which leaves the second row.

A sleep of 1 ms between the collector's batches, to save wake-ups, lengthened the round from 67 to 84 ms. Acknowledging at once instead of after 40 ms changed nothing.

## Design

| choice | reason |
| --- | --- |
| One connected socket for each peer, not one for all | A flood would fill a shared buffer at each coming leader, and drop the honest confirmations. It costs a descriptor and a goroutine per peer. |
| The addresses and ports of the TCP connection | No negotiation or setting. Through a proxy no probe returns, so the testbed's link faults cannot be bypassed. |
| Acknowledgments ride on the peer's datagrams | A pair exchanges one about every 5 s, so explicit ones are rare. The price: a path that breaks loses messages for up to 25 s. |
| No retransmission and no fragments | TCP repeats a lost segment after 200 ms, which is four rounds. The protocol already tolerates late validators and withholding relays. |
| TCP after a timeout, near a bare quorum, and below 64 validators | There a single loss can cost a round. `TestLostDatagramsLeaveShortGaps` has gaps of up to 0.9 s when all datagrams vanish. |

QUIC was not built: it acknowledges its datagrams too, and moves the cost of a stream into the process.

Explicit acknowledgments proved not to be rare, and [their rule changed](slow-machine-cost.md#packets).

## The first timeout

Every timeout used to stop the datagrams for 400 ms. In `fork-bomb`, a bad leader causes one every 5 s. The 47 rounds in those pauses took 77 ms in the mean, against 66 ms for 632 others,
and they are the rounds that prove the transfers which the timeout has already delayed. Now a timeout starts a pause only if fewer than four own units have taken datagrams since the last one.
The pause [doubles while the datagrams keep failing](../bugs/datagram-pause-never-grew.md).

Two bolder rules failed `TestLostDatagramsLeaveShortGaps`, with a gap of 2.6 s when all datagrams vanish from the start: a pause only at a second timeout within about a second, with and without datagrams for the backup leader's attempt.
