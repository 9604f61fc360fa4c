# Overload control by time

## Problem

On slow machines the burst of 15,000/s exceeded a capacity of 11,500/s for 30 s. One FIFO queue would give a p99 of about 10 s; we measured 29 to 42 s, with a p50 of 3 s.
In `overload` the accepted transfers' p99 was 9.2 s. Block readers fell hundreds of blocks behind, and restarted validators needed 62 s to vote.

The *small network* below reproduces each: 15 validators, five to a core, with the portable verifier and a capacity of about 7,000/s. Other jobs shared those cores,
so the capacity varied by a quarter between runs, and each figure is one run. The *pool model* (`BenchmarkOverload`) and the *client model* (`TestLatency`) run in virtual time.

## The client is the queue

A pool that bounds its wait must refuse, so the backlog ends up in the clients. Each sender had its own window and backoff there. A refused sender waited while
new transfers of other senders were accepted, and its transfers finally expired.

| option | verdict |
| --- | --- |
| Pools hold the whole backlog | Not built. An accepted transfer's wait would have no bound. |
| Pools admit the earliest expiry first | Not built. It is FIFO across clients, but whoever signs short expiries starves all others. |
| One backlog per client, oldest first, and a window per node | Chosen. A refusal sets the window to what the node holds, so results clock the sends. |

| client model, 4,000/s on blocks for 3,000/s | p50 | p99 | copies per transfer |
| --- | ---: | ---: | ---: |
| before | 1.6 s | 11.0 s | 1.27 |
| backlog, always 16 entry nodes | 8.3 s | 12.0 s | 1.05 |
| backlog, up to 64 nodes under overload | 2.6 s | 3.5 s | 1.10 |

The second row failed because the model's nodes are the limit, as a real node's signature budget can be. Two more attempts failed with 30 silent or censoring nodes:
a window that opens with time alone would let a silent node take thousands of transfers, so a new node starts at 32; and hedges that a full node refused waited for the next hedge,
up to 3 minutes, so they now rejoin the backlog at its head. Several clients share the capacity by their nodes' shares, not by age.

The hedge delay took eight latencies to follow a burst, and meanwhile 13 of 16 honest nodes were avoided as late. The last eight unhedged samples now raise it at once.
Counting hedged samples there delayed failover: the p99 after a loss of the near sites exceeded 1.4 s in 7 of 150 runs. That case also showed an older fault:
a sender's results at one node postponed the hedge of its transfers at a silent one, by up to 4 s.

Oldest first has its own collapse, which we found only on real processes. Once the wait exceeds the 30 s until an expiry, the head of the backlog is always about to expire: it fills the pools,
and nodes refuse no expired transfer, so 300,000 awaited proofs at once. Such transfers now go behind all others, at most 1,024 to a node. In the client model, 24 s of work then took 26 s instead of 37.
On the small network with a bad leader, a fork bomber and a crashing validator, 20 s each at 8,000, 10,500 and 32,000/s ordered 7,900, 9,400 and 9,700/s. The last step's p99 fell from 89 s to 47 s, on cores that were a sixth faster.
Single seconds had 5,200 to 15,300, since one holds only two to four blocks.

## Blocks and pools

The window was a byte count, so a full block took up to 0.8 s, and a pool held 7.5 such blocks or, while blocks were not quite full, a tenth of a block at each of 300 nodes.

An [earlier entry](mempool.md) rejected a target for the round's duration, because slow rounds with another cause would cut the throughput.

| estimate of what fits | verdict |
| --- | --- |
| The node's own processing time | Not built. It differs between leaders, and misses the links. |
| A regression of interval on size | Not built. Saturated blocks all have one size, and a long interval also causes a large block. |
| The median rate of five large blocks, from block times, times a target of 400 ms (now 333) or three intervals of small blocks | Chosen. All validators agree, and false times of a minority do not move it. |

We first took the small blocks' interval as the fixed cost. On the small network a block of 160 KiB already takes 290 ms, the target rose, and the median wait with it, to 4 s. The interval is now discounted by up to half.

| pool model, 60,000/s offered | ordered per second | accepted p99 | forwards per transfer |
| --- | --- | --- | --- |
| 20 µs per transfer | 38,200, now 38,000 | 1.5 s, now 1.0 s | 1.5, now 1.3 |
| 42 µs | 20,700, now 20,600 | 3.9 s, now 1.9 s | 1.6, now 1.3 |
| 75 µs | 12,300, now 11,600 | 14.3 s, now 2.0 s | 2.1, now 1.3 |

In the first two rows `max_payload_bytes`, then 640 KiB, binds, so they show the pool's limits alone. The last has the price of short blocks: 6% of the throughput.
The model's burst has the p99 of one FIFO queue within 5%, which leader timeouts set.

| small network, client and pool together | before | after |
| --- | --- | --- |
| 15,000/s for 30 s, with retries | 96,000 of 495,000 not final after 100 s | all final; p99 42 s, where backlog over capacity is 39 s |
| 36,000/s, refusals abandoned: accepted p50, p99 | 3.6 s, 8.3 s | 2.2 s, 4.3 s |
| the same: ordered per second, longest gap | 7,100, 6.0 s | 7,300, 1.8 s |

Three alternating runs of the final build, with all other changes of this version, and of b1450fe8, at 28,000/s: accepted p99 3.4 and 3.5 s against 11 to 17 s, and gaps of 0.8 s against 2.9 to 6.5 s,
both at about 6,200/s. In the third run of the final build the generator fell 4 s behind, so its latency is invalid.

On the testbed's slow machines, `overload` then had 11,800/s with an accepted p50 of 2.2 s and a p99 of 4.4 s, against 9.2 s before. We inferred that the batches of slow nodes miss the leaders,
and gave the model one such node in five, which misses two leaders in three:

| change, each on top of the last kept one | p50 | p99 |
| --- | ---: | ---: |
| none | 1.5 s | 5.6 s |
| a batch and its stated backlog grow with each missed block (kept) | 1.6 s | 3.9 s |
| the capacity follows only the node's own throughput; it tripled the burst's refusals | 1.5 s | 3.8 s |
| a target of 333 ms, for 3% of the throughput (kept) | 1.3 s | 3.7 s |

## Readers

Readers had 3.75% of a busy validator at any rate. One that fell out of the block cache also paid for decoding, so it stayed behind.
They now get 10 µs per ordered transfer, between that share and the 15% of an idle node. At 3,000/s nothing changes, so the result of [api-budget.md](api-budget.md) holds.

## Returning validators

Three of the 15 return after 20 s, at 22,000/s with the AVX2 verifier, which saturates the cores.

| build | stores open | voting |
| --- | ---: | ---: |
| nice 10 for 15 s | 12.5 s | 27 s |
| the nice value follows the CPU time, toward a quarter of a core | 3 to 4 s | 21 s, 20 s |
| and the core omits the signatures of certified blocks | 3.8 s | 15 s |

Nice 10 is 2.5% of a saturated core, and keeping pace with the chain takes about 3%. Within one era the core fetched and executed the backlog itself, with every signature check: 12 blocks in 5 s,
against 72 in 3 s for catch-up. The last run took the path across eras, so it does not show that change's gain.

The same priority explains the slowest validators of `catch-up-storm` on the testbed: 7 s to open the stores and 39 s to vote, where others took 0.3 s and 7 s.

On fast machines, `burst-failure` then had a p99 of 5.5 s and all voting after 27 s. The 240 remaining validators ordered 13,500/s, so that p99 is the backlog.

An archive could not follow 22,000/s. Its window is in bytes and halves when responses slow down, but a saturated validator responds only between long steps, and one block exceeds the smallest window.
Six blocks may now always be in transit. With blocks of 600 KiB every 200 ms and responses within 0.7 s, the greatest lag of six seeds fell from 2.8 to 11 s, and growing, to 1.6 to 2.2 s.

We guessed that a starting node's time slice of 20 ms delays its neighbours. Beside four periodic tasks on one core, a busy process at nice 10 added 1 to 3 ms to their mean response time. `SCHED_BATCH` with a slice of 0.5 ms added 5 to 8 ms.

## What is missed

One shortened run each on fast machines:

| scenario | result | target | next step |
| --- | --- | --- | --- |
| `overload` | 19,400/s; accepted p99 3.5 s; seconds of 11,000 to 28,000 | 22,000/s; 3 s; half of the peak | A second holds two to four blocks, so only shorter ones smooth it. The first 5 s have a p99 of 4 s, from what the headroom admitted. |
| `burst-failure` | p99 5.5 s | 2.5 s | The leader builds 80 ms after its quorum, and early era ends take 8% of the time. |
| `catch-up-storm` | voting after 17 s; live p99 1.9 times | 30 s; 1.25 times | The median triples for 5 s while most returning validators download at full speed. On slow machines at nice 10 the ratio was 1.55, so the reserve may have raised it. Pacing the download over the 30 s is not built. |

## Settings of the pool and the payload window in 0.5.0

As of the commit "Record each change's gain in peak, and the new defaults".

A block is *full* at the payload window (`bulrush_pool_payload_limit_bytes`), the least of:

- `max_payload_bytes`, and the limit that validators confirm;
- twice the largest of the last four blocks, and what the recent blocks' rate orders in a third of a second, or in three times a small block's interval if that is longer. Neither goes below 160 KiB;
- a congestion limit, which halves from the second leader timeout in a row, doubles with each block up to 3/4 of the window that failed, and then grows by 1/16.

| limit | value, at 90 bytes per transfer |
| --- | --- |
| a node's share of a full block | its fraction of the recent blocks, and at least an equal share |
| headroom | a full block in an idle network; none once blocks are 85% full, or from the third timeout |
| forward limit, per batch | 1.25 shares and the headroom, or a third of the backlog up to a third of a block; times 1 more for each of up to 3 blocks that took nothing from the pool; at most 8,192 |
| covered transfers in the pool | a share per unexecuted block and 3 more, or 1 s of the node's throughput; and 4 times the headroom |
| one sender or connection | 4 times the free capacity: 80% of it when alone, or about 6,000 transfers in an idle network |
| clients' signature checks | a third of each processor's wall time, shared among connections by the same rule, and among addresses with the factor 8 |
| forwarded transfers at a leader | 4 blocks of `max_payload_bytes`; the longest batch is halved first |
