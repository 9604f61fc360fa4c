# Choosing entry nodes

## Problem

A hedged transfer takes at least 2.5 times the median, so for a p99 near twice the median, well under 1% may meet a bad node. The client chose by hash and
avoided only nodes that had lost a hedge. A node just below the hedge delay kept its share, and the busiest sender, with 7% of the transfers, never left it.

Unless stated, figures are from `go test ./client -run TestLatency -v`: the real client and 300 modeled nodes in virtual time, with rounds of 50 ms,
3,000 transfers/s from Zipf senders and no proofs. They are medians of at least 3 runs. The model has no jitter, so real tails are wider.

## Result

| scenario, 5 s | p99 before | after | copies per transfer before | after |
| --- | ---: | ---: | ---: | ---: |
| honest | 205 ms | 211 ms | 1.00 | 1.00 |
| 20 silent, 10 censoring, 10 slow | 488 ms | 211 ms | 1.00 | 1.00 |
| 8 sites, rounds of 190 ms | 1,065 ms | 903 ms | 1.00 | 1.00 |
| 90 nodes go silent | 481 ms | 337 ms | 1.04 | 1.02 |
| 240 nodes go silent | 83 s | 496 ms | 1.91 | 1.09 |
| the near sites go silent | 1,428 ms | 830 ms | 1.09 | 1.17 |
| stall of 1 s | 1,142 ms | 1,145 ms | 1.19 | 1.02 |
| 4,000/s offered, 3,000/s ordered | 27 s | 11 s | 5.08 | 1.28 |

Real processes on one busy machine, old and new client in turn against the same nodes:

| run | old | new |
| --- | --- | --- |
| 16 validators, one censoring and two slow: p99, before the limit of 16 nodes | 177, 317, 928 ms | 143, 373, 353 ms |
| 12,000/s for 10 s into 5 validators on 30 Mbit/s: resends | 181,266, 170,896, 72,441 | 9,587, 46,038, 1,179 |
| `SubmitMany` of 100,000 from one sender: resends | 540,886, 507,798, 530,402 | 0 in three runs, up to 5,993 in three later ones |

## The score

A node's latency is mostly the phase of the round and the network's stalls. We score its *excess* instead: how long a transfer that was sent later had already been
final. A client with few senders has no later transfer, and compares latencies. Probes must be real transfers: a censoring node reports a duplicate as final too.

Each mechanism removed by itself, at 59ce778:

| removed | scenario | with | without |
| --- | --- | ---: | ---: |
| ranking | busiest nodes slow down by 120 ms, 30 s, p99 | 206 ms | 317 ms |
| ranking | 8 sites, 30 s, p99 | 873 ms | 1,056 ms |
| moving a busy sender, which needs no copies | busiest nodes slow down | 206 ms | 317 ms |
| hedging to a node with a recent result | the near sites go silent, p99 | 881 ms | 1,697 ms |
| leaving a silent node before the hedge's result | 90 nodes go silent, p99 | 343 ms | 452 ms |
| the sender's window | overload, copies | 1.06 | 5.99 |
| the retry budget | overload, copies | 1.06 | 1.06 |
| the retry budget (4a19614) | overload with 9,000/s for 10 s, copies | 2.14 | 5.44 |
| ending backoffs when results resume (ac1d89f) | all nodes down for 3 s, longest | 4.7 s | 5.4 s |

The alternative, every transfer to two nodes, remains as `FanOut`. It gained 1 ms in the hostile mix and took "90 nodes go silent" to 206 ms, for twice the copies.

## Many nodes or few

We first spread the senders over every node that was quick enough (59ce778). Then a message between two of the testbed's machines turned out to cost
0.64 ms of CPU, whatever its size. 65655d0 keeps at most 16 nodes.

| design | messages/s | p99 |
| --- | ---: | ---: |
| every quick node | 5,170 | 205 ms |
| at most 16 | 3,010 | 206 ms |
| and 10 ms between batches instead of 6 | 2,590 | 210 ms |
| and the mean of a block as the sample | 1,940 | 211 ms |

The first result of a block is the transfer that just missed the block before, so as a sample it evicted good nodes, and 174 took turns in the 16 positions.
Each request was also two writes, its prefix and its body: 83 for 40 submissions.

## What failed

- With 16 nodes, a mass failure replaced dead nodes by other dead ones with good old scores: p99 1.5 s with 240 silent. A replacement now passes a probe first.
- A sender whose nine known nodes died together cycled through them until its timeout, because it excluded only eight. A hedge without a confirmed node now goes to a random one.
- A hedge's result counted as a later transfer that overtook the rest, so the end of a stall caused 11% more copies. The oldest copy now gives the start time.
- A tolerance of an eighth of the median admitted distant sites: p99 974 ms against 862 ms with a sixteenth. Halving the weight of a sample changed nothing.
- 100,000 concurrent `Wallet.Send` calls arrive out of order, and the wait for the client's own missing nonce caused up to 57,000 hedges. It now causes at most 10.

## An overload that sustained itself

`TestLatency/overload` exceeded its limit of 1.5 copies per transfer in a few runs of a hundred. Our first guess, the window that reopens after refusals,
was wrong. A trace showed the cause: under overload all nodes have the same score, and preferred nodes stay preferred. So the client kept the same 64
full pools, whose refusals kept it in overload, while 236 nodes had room. The usual runs escaped only because the level crossed its limit often, which
reshuffled the set.

`go test ./client -run TestLatency/overload -v -count N`:

| variant | runs | median copies | highest | runs above 1.5 |
| --- | ---: | ---: | ---: | ---: |
| before | 160 | 1.28 | 2.02 | 2 |
| without the reopening window | 160 | 1.28 | 2.06 | 7 |
| each ranking replaces two preferred nodes that refuse (kept) | 224 | 1.28 | 1.30 | 0 |

The median run sends as many messages as before, about 2,520 a second. These figures are from the model, not from real machines.

## Settings of the Go client in 0.5.0

As of the commit "Record each change's gain in peak, and the new defaults".

| Mechanism | Behavior |
| --- | --- |
| expiry | From a certified block time that the client has had for at most 5 s. If that is over 15 s from the local clock, as in a stall, signing waits until it advances. Both scale with the window. |
| entry nodes | Up to 16 of those that finalize about as quickly as the best, or 64 under overload. A few transfers try the others. A sender's open transfers share one node while it has space, except those that are refused or late alone. |
| batching | One stream per node, with 5 to 100 ms between messages that are not full. Behind an HTTP/1.1 proxy each message is a call, up to 32 at once. |
| retry | At once at two other nodes, then after 250 ms, doubling to 2 s. Each node gets a try before one gets a second. |
| overload | A node that refuses gets one transfer per result, and gradually more. The rest wait in the client and leave it oldest first, but last if they are about to expire. |
| hedging | After 1.5 times the upper quartile of recent latencies (150 ms to 10 s), late transfers also go to another node: one copy per four submissions plus 100 a second, and only a few in a stall. |
| faulty nodes | Avoided for 1 s after a connection failure, 8 s after a hedge that helped, four times as long per repetition up to 5 minutes, and 5 minutes after an invalid response. |
| proofs | With up to 4 streams or 16 open transfers, they come with the results. Otherwise the client requests each block's proof once, a round ahead, and up to 33% uses provisional results. |
| reads | Go to another node after an error, or 0.5 s without a response (1 s for blocks). A block stream that is 2 s behind tries another node that often. |
