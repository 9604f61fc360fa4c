# The client's share of the tail

## Problem

How much of the headline's p99 is the client's? A build that recorded every transfer's steps ran `fork-bomb` twice on 300 validators, five to a slow machine. The p99 was 543 and 498 ms, and the p50 212 and 206.

| | all transfers | slowest 1% |
| --- | --- | --- |
| wait for the client's next message, median | 5 ms | |
| until the provisional result, median | 109, 107 ms | 313, 275 ms |
| from there to the checked proof, median | 97, 94 ms | 275, 272 ms |
| proof not from the predicted collector | 25%, 26% | 82%, 74% |
| two or more blocks later than a transfer that was sent later | 2.2%, 2.6% | 19%, 34% |
| hedged; finished by the hedge's node | 3.4%, 3.5%; 0.8% | 39%, 45%; 11%, 13% |
| entered at a hostile, flaky or other special node, which are 17% | 11%, 6% | 11%, 9% |

So flaky and hostile entry nodes do not decide the p99, which we had expected. Slow rounds do.

## What any policy could gain

We replayed the records. A copy got the result of the next transfer that another node received at that time.

| policy | copies | p99, ms |
| --- | --- | --- |
| as recorded | 1.03 | 543, 498 |
| a hedge after 250 ms without a provisional result | 1.04 | 532, 491 |
| the same after 150 ms | 1.2 | 529, 484 |
| every transfer to two nodes, as with `FanOut` | 2 | 513, 468 |
| each transfer as quick as the best later one, a bound | | 491, 452 |

## Changes

**Hedges follow provisional results.** Most hedges were of transfers that were in a block, and each could mark an honest node as late. Such a transfer now waits twice as long, and one without a provisional result two thirds as long.
A lying node thus delays its transfers by one more hedge delay. Later runs, on faster machines, had 2,900 to 3,600 hedges instead of 11,800 and 12,100.

**Leaders send their proofs.** A provisional result named the leader two rounds later, and the client called it. That is the wrong node after a failed or skipped leader, and for a proof of two levels.
A busy client now keeps one `StreamCollectedProofs` call at every node, which sends only the proofs that it has assembled as a collector. The client needs no validator indexes any more, and no call to the leader per block.
A proof that no transfer awaits ends the call, which bounds both an idle client's traffic and a hostile node's. The query at the entry nodes remains, for clients that lack the leader's URL.

With 20 validators on three cores and rounds of 50 ms, one run each, the p50 fell from 155 to 142 ms and the p99 from 400 to 341 ms, which is within the noise of such runs.

## The entry node's cost

On a devnet with `GOMAXPROCS=1` per node, on a busy machine with IFMA, `load` used one node. Its CPU time beyond that of the other validators, in two runs:

| transfers a second | 10 | 50 | 190 | 1,000 | 5,000 |
| --- | --- | --- | --- | --- | --- |
| ms per second | 7, 11 | 29, 19 | 41, 41 | 70, 65 | 99, 102 |
| µs per transfer | 700, 1,090 | 580, 380 | 220, 220 | 70, 65 | 20, 20 |

So a further transfer costs about 8 µs, and a request, with its share of the responses, proofs and forwards, about 300 µs. At 190/s, checks of one or two signatures take 10% of the node, the rest of the admission 7%,
decoding 6%, and reading frames 5%. No part dominates, and we changed none. In the profiles of 15 validators of `fork-bomb`, submission streams took 1.6% of the CPU time. The other API time was mostly the testbed's own reads.
A pool that holds over a sixteenth of a block already skips the second check of its signatures, and a smaller one would gain less than the look-ups cost.

Only fewer requests would help. A node forwards three times in a round and gets about five, so a third could go if the client knew the phase. That is not built.

## What stands in the way

With one CPU, the collector builds, syncs and broadcasts its proposal before an API goroutine runs. In the records it often had the proof first, and an entry node still delivered it sooner.
From the first proof to the client's result took 12 ms in the median and 25 to 38 ms in the slowest 1% ([table](where-the-time-goes.md)). So the client's whole share of the p99 is at most about 15%.
