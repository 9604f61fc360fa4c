# Stages, and a validator with several cores

## Problem

One job owned the application, the log and the store, and the core stopped for it. Only the signature batch used a second core. And nothing above
60,000 transfers/s could be measured, because the testbed's clients were the limit.

## The load generator

| cost | before | after |
| --- | --- | --- |
| a signature | about 17 µs (estimate, one scalar multiplication) | 3.4 µs, with building the transfer (`BenchmarkSignTransfers`) |
| one client's mutex, under which it checks Merkle paths | all senders | `clients.instances` clients |
| 9 readers of 140,000 transfers/s, in the client | 1.7 cores | 0.35, with packed entries and batched leaf hashes |
| the same in a validator, for two readers | 0.13 cores | 0.06 |

Signing ahead of the run was the plan. It needs 64 bytes per transfer, minutes before a long run, and a start time that is known before the nodes are ready, because a
transfer expires. Instead the nonce of submission i is a constant plus i, so R costs one point addition, and 64 points share one inversion. Each signature is valid and has its own R.

## Stages

| option | verdict |
| --- | --- |
| The core continues during a sync, and its outputs wait in a queue | Not built. Responses are built from the DAG when they are sent, so each would have to hide unsynced own units. The pause is what guarantees P7. |
| The store appends beside the core | Not built. Catch-up and the reports read the store's last commit several times in one step. A store job takes 0.1 µs per transfer. |
| The execute stage also removes from the pool | Not built. The pool's inbox and limits would need a lock that a build holds for tens of milliseconds. |
| **Verify and execute run beside the core; the log and the store share a disk stage that pauses it** | Chosen (9b79f217). |

With one processor each job runs inline, in the same order as before ([why](core-effects.md)).

## `peak`

Four validators with four cores each. The first three rows are from an AMD EPYC of 32 cores without IFMA, and the last from a Xeon with it. The stages' gain was not measured by itself.

| build | highest rate |
| --- | --- |
| before | 100,000/s |
| with the stages and a faster build of the payload | 150,000/s, at a p99 of 1.5 to 3 s |
| and [parts](payload-parts.md) that the coming leader streams | 165,000/s; at 150,000/s the p99 is 0.33 to 0.41 s |
| with four disseminators, one run | 200,000/s as offered, at a p99 of 0.72 s |

At 125,000/s the leader's preparation and build took 5.8 of 8 µs per transfer. The limit is now the archive, which follows about 100,000/s. We have not profiled it, nor run validators with 1, 2 or 8 cores.
