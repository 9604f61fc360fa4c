# Resends and hedges fed an overload

**Found by** runs of `peak` for 60 s, whose clients never finished their backlog, and of `burst`, with 466,000 resends for 450,000 transfers.
We had blamed the client's CPU time. The larger cause was in the nodes.

## A resent transfer that was ordered

When a node falls behind, its clients send its transfers to others, which have ordered them. Those searched one transfer at a time, in the order of the ids. Beyond the last 16 blocks the cache holds
32,768 transfers, so with blocks of 10,000 most searches decoded a block and rebuilt its tree. The stream read no new transfer meanwhile, so that node looked late too.
A request now loads each block once (`TestResendLoadsEachBlockOnce`). With that, and a higher rate of fetches for a validator that is behind, runs at 200,000/s no longer collapsed.
We did not reproduce this collapse on three cores: with 25,000/s and pauses of 3 s, the blocks were too small, and both builds recovered.

## Quadratic work in the client

Each late transfer searched all open attempts of its node, and each message the node's whole queue. Both now examine an attempt once.

| `TestWorkPerTransferIsConstant`: examined attempts per transfer | before | after |
| --- | ---: | ---: |
| a stall of 3 s for one sender at 8,000/s | 41 to 48 | 1.6 to 1.8 |
| one of four nodes goes silent at 50,000/s | 15 to 17 | 1.2 |

## Windows

In `burst`, a quarter of the sampled nodes had each refused about 4,700 transfers: the initial window, at a pool with space for a few dozen. Two rules had closed that window for some nodes,
but not for one that had once served a probe. One rule replaces them: in an overload, only results open a window.

A refusal also lowered a node's rank. The client then replaced full nodes by idle ones, whose share of the blocks is tiny, and in the model used up to 190 nodes. A node that holds transfers now keeps its rank.

| the model's burst, 15,000/s for 20 s, three runs | copies per transfer | nodes with nine tenths of them | p99, s |
| --- | --- | --- | --- |
| before | 1.42, 1.68, 1.72 | 123 to 151 | 3.7 to 3.9 |
| one rule for the window | 1.27, 1.31, 1.35 | 84 to 102 | 3.4 to 3.9 |
| and a full node keeps its rank | 1.24, 1.25, 1.27 | 60 to 73 | 3.4 to 3.8 |

We had guessed that early results cause the refusals, since they free the window before the pool. They only shift the refill by one block. The remaining copies are the probes for a full pool's new space, and the hedges at the burst's start.

## Timeouts on a slow network

An attempt to break the [previous fix](overloaded-client-windows.md) succeeded. The backlog sent a transfer if 1 s of its timeout remained, which is too late once the latency exceeds that.
Each timeout then took 8 from the window, down to 32. The window also grew by results that were sent in a much smaller one, so it overshot threefold before any latency showed that.

Each attempt now records how many the node held at its send. Its result scales that number to a latency of two thirds of the timeout, by at most 3, and its timeout halves it.
A transfer is sent only if a hedge delay, or three quarters of its timeout, remains.

| latency 2 s, timeout 4 s, one node, twice its capacity offered | share of the capacity in `TestShortTimeoutsKeepAnOverloadedNodeUseful` |
| --- | --- |
| before | 0% |
| the larger margin alone | 1% |
| and the window from each attempt's position | 90 to 105% |

On a devnet with rounds of 500 ms, `load` offered 240,000 transfers in 12 s to one node with that timeout. Before, 13,900 and 15,200 became final, and afterwards 153,500, one run each.
A node that was paused for 4 s, alone or as one of four, and an observer as the only node caused no such loss.

The testbed's `entry: gateway` resends each refused transfer every 250 ms by itself. At twice the capacity, that saturated the generator on three cores, while the network still ordered its capacity.
