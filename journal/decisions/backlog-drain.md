# Draining a backlog

## Problem

A backlog must drain at 80% of the capacity or more, oldest first. It did not once it [outlasted the expiry](../bugs/backlog-expired-in-the-client.md).

The *small network* is `overload-recovery` with ten validators on two cores, AVX2 and 1 million accounts. Other jobs moved its capacity between 15,000 and 19,000/s. Every figure is one run.
In its collapse, the public client spent 29% of a client process's time on proofs of expiry and 15% on submissions. The generator spent 16% on signatures, most of them single ones for expired payments.
The process used under one of its two cores, and the validators were saturated. So the fault was the useless work, not the speed of either.

## Options

| option | verdict |
| --- | --- |
| A longer expiry | Not built. The window is 60 s, and a backlog has no bound. |
| The client signs an unsent transfer again | Not built. A stored payment's transfer may have been sent by another process, and each waiting transfer would keep a timer and a route. |
| Payments wait unsigned, and the backlog only refills the windows | Chosen. `WaitForCapacity` gives callers with their own signers the same. |

The backlog holds half as many transfers as the nodes do, so one waits about half a latency. We first also paused while its oldest had waited 2 s. With longer latencies that emptied it in bursts, so the age now only removes the minimum of 256.
Signing also pauses in a stall, except for one caller a second. Transfers that [wait for funds or a high threshold](../bugs/waiting-payments-blocked-others.md) do not indicate one. A payment with `ExpiresIn` has a deadline, and does not wait.
The TypeScript client has no windows per node. It keeps as many payments open as had a result in the last 4 s, and at least 256. It was not run under an overload.

| small network, 60 s of overload | final | per second in each 10 s of the backlog |
| --- | --- | --- |
| 30,000/s, ec101492 | 71% | 18,500 falling to 1,300 |
| 30,000/s, with [stored seals](stored-seals.md) | all | 18,600 falling to 13,100 |
| 40,000/s, with stored seals | 78% | 19,700 falling to 1,300 |
| 40,000/s, waiting unsigned, nothing else | all | 14,600 to 17,300 |
| 40,000/s, all changes but the last fix of the avoidance | all | 14,500 to 20,300; p99 133 ms before and 154 ms after |

So stored seals were no regression: ec101492 had once recovered only because no payment expired in that run.
At 300 validators over three sites, with 1 million accounts and 26,000/s offered for 130 s, each 10 s had 14,200 to 16,700/s at a capacity of 14,800.
`power-loss-in-burst` drained at 12,600 to 19,700/s, with a p99 of 362 ms before and 367 ms after.

## Windows and messages

In a trace of `burst-failure`, the transfers in flight fell from 60,000 to 10,000 and stayed low for 10 s, beside a backlog of 55,000. A window counted a transfer until its proof, and regrew slowly after a refusal.
It now frees the space at the provisional result, and allows twice what the last block took. With proofs that are four rounds late, the test's emptiest round has at least 30 of 40 transfers instead of 5 to 8.
A factor of 3 caused 1.0 to 1.9 refusals per transfer instead of 0.5 to 1.0.

Probes are limited to 16 per median latency, and in an overload small batches wait five intervals. In the client model's burst, messages fell from 1,590 to 1,010 a second. A node's excess now scales with the median latency.

**None of that raised the capacity at full size,** once pools kept their capacity across an era's end. Three policies took turns of 10 s in one run:

| policy | ordered per second in its four turns |
| --- | --- |
| earlier windows, probes and batches | 15,600, 15,400, 15,000, 15,900 |
| the present ones | 16,400, 16,100, 15,500, 13,800 |
| and 20 entry nodes instead of 64 | 15,800, 16,900, 15,400, 14,900 |

## Lagging entry nodes: no gain

We expected the slowest 1% to wait at lagging entry nodes. Commit 63861e8b compares each node's oldest unreported transfer with the median over the nodes. One block behind, the node gets no new transfers; two behind, its transfers are hedged.
In virtual time that cut the longest latency at a paused node from 860 to 750 ms. In `burst` at 300 validators, two clients ran different policies in the same 10 s:

| p99, ms | pairs | hedged |
| --- | --- | --- |
| without, and with avoidance | 860 and 871; 833 and 816; 949 and 946 | 0.8% and 1.1% |
| without, and with hedges too | 734 and 741; 897 and 887; 699 and 702 | 1.3% and 3.0% |

So f7804be6 removed it. If each transfer had been as quick as the best later one, the p99 would be 792 instead of 868 ms in `burst`, and 286 instead of 318 ms in `fork-bomb`.
Most of the slowest 1% fall into a few pauses of the whole network, some at era changes. By then [lagging validators already redirected](simple-clients.md) new transfers.

The 66 to 124 ms from a proof to its result came from runs whose clocks were not aligned: one of them shows 0 ms from a typical send to its proposal. With aligned clocks it was [10 to 26 ms](where-the-time-goes.md). We did not change that path.

## What stands in the way

- After a partition of 35 s, the small network's first 10 s reached 70 and 79% of the capacity, which fails the checker. About 1.5 s passed until clients had a recent block time, and 2 s until blocks were full.
  A wait for the time now ends at the first recent proof. One further run then had 96% in that period, but 76 and 79% in two later ones, while other jobs overloaded the machine.
- Several runs of `burst-wide` with 8 million accounts had one or two periods of 10 s at 66 to 78%. We did not trace those.
- Clients share the capacity by their nodes' shares, not by the age of their backlogs.

## What the testbed no longer offers

The load generator waits for capacity as the client's `Send` methods do, and a waiting payment counts as attempted. Latency still runs from the schedule.
Scenarios with failover therefore send few expired transfers in an overload. Those with `entry: random` are unchanged, and no scenario has a failover client that signs every payment when it is due.
