# The client without nonces

**Problem.** `client/` had 7,178 lines, against 7,508 with nonces, and the goal was 6,008. Much of it still had the shape that nonces had required. It now has 6,006,
of which about 700 are for features that the earlier client lacked: deposits, statements and validator changes.

| change | lines |
| --- | --- |
| Each transfer waits in one of three queues. Before, each sender had a route with a timer, a retry state and a list of transfers, and a refused transfer needed a route of its own. Final and provisional results share one group per height, and the commit cache has fixed slots. | -440 |
| One page loop, one reader of envelopes, one function for proof files. A page's timeout doubles, in place of a count of its bytes. A history is always proved. With complete deposit streams, which added 60. | -235 |
| One query for a commit, one call-and-check for reads, and one definition of `Transfer` and `Outcome`. A decoder of 15 lines moved to `convert`. | -130 |
| The first provisional result starts the ordinary query for its block, at the collector and the entry node. That replaces the separate call to the collector and the request for the next block. The calls of a stream are one `errgroup`. | -135 |
| `Status` and `Reason` are defined once, in `types`, with their comments | -35 |
| One wait for the block time, one place for the client's own refusals, one signal of overload, one search for a usable node | -135 |
| Eight short files joined others, which saves only their imports | -57 |

## Scheduling

`go test ./client -run TestLatency -v`, means of 10 to 14 runs, in ms:

| scenario | p99 with routes | each transfer alone | and a silent node loses all its transfers at once |
| --- | --- | --- | --- |
| honest; hostile mix | 211; 211 | 210; 211 (one run) | 210; 211 |
| 90 nodes go silent | 425 | 465 (one run) | 315 |
| 240 nodes go silent | 506 | 505 (one run) | 490 |
| the near sites go silent | 874 | 840 (four runs) | 818 |
| one sender loses its nodes | 313 | 497 (one run) | 313 |

During an outage of all nodes, a transfer now takes 3.5 copies instead of 2.8, because a busy sender's transfers no longer share one backoff. The recovery is as quick.

With real processes on 32 idle EPYC cores without IFMA, the old and the new client alternately on the same node code:

| run | old | new |
| --- | --- | --- |
| `fork-bomb`, 40 validators, 15 s: p50, ms | 66, 62, 64 | 63, 62, 64 |
| p99, ms | 145, 134, 136 | 131, 141, 137 |
| hedged copies of 46,000 transfers | 176, 189, 145 | 35, 76, 58 |
| `peak` at 150,000/s, 6 s: p50, ms | 171, 170, 169 | 169, 166, 182 |
| p99, ms | 538, 858, 874 | 719, 606, 815 |

On two saturated cores, `load` took 5.6, 6.0 and 5.8 s of CPU time for 90,000 transfers with the old client, and 5.4, 5.8 and 5.7 s with the new one.

## What failed

- Moving all transfers of a silent node raised the copies in a stall from 1.015 to 1.051 per transfer, since every node is silent then. It now needs a recent result from another node.
- A node that had censored one transfer looked silent between two results, and a test failed in 4 of 10 runs. A node is not silent if it has served a later transfer.
- Without the probe that a replacement for a failed node must pass, 24 lines go, but the p90 with 240 silent nodes rises from 209 to 337 ms. It stays.
- Without the share of refusals as a second signal of overload, the p99 of the two overload scenarios is 2% higher, and no higher than with routes. It went.
- Ranking a query's errors with a sort, and proving the reported heights in descending order, were no shorter.
- Only `SubmitBatch`, without the duplex stream, would save about 75 lines. It was not built: each message would cost the node a call.

## Short timeouts at one overloaded node

With calls that time out after 2 s and twice one node's capacity, no transfer became final any more. Each timeout freed the window although the node still held the transfer, and the backlog sent
transfers just before their timeout. The routes had probably hidden this, because one timeout made all of a sender's transfers back off. A timeout now shrinks the node's window by 8, and in an overload
the backlog refuses an unsent transfer with less than a hedge delay left. In `TestShortTimeoutsKeepAnOverloadedNodeUseful`, the results rose from none to 75% and 47% of the capacity.
The refusal alone, or a decrease only while the backlog is blocked, gave almost none. Decreases of 1 to 4 and margins of 0.7 to 2 delays gave 30 to 85%, none better in both cases: the window still oscillates.

That was not enough on real processes. With 7 validators, one gateway and the client on 4 cores, and 40,000 to 80,000/s offered, 3 of 9 runs still fell below 7,000/s. A profile showed about 100,000 timeouts and resends
queued at the submitter's mutex, with the stream's reader and writer behind them. Those callers now pass a second mutex first, and the margin is at most 1 s, since a hedge delay above the timeout refused everything.
With both, not measured apart, 18 shorter runs gave 18,700 to 35,500/s. The client with routes gave 26,700 to 35,100/s in 9 runs.
