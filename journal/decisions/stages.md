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

Four validators with four cores each on an AMD EPYC of 32 cores without IFMA, with 200,000/s offered for a few seconds. Each row adds to those above it, and has up to three runs.

| build | final transfers a second, thousands |
| --- | --- |
| before | 84, 103; the third run timed out |
| the stages | 122 to 128 |
| a faster build of the payload, which had taken 5.8 of the leader's 8 µs per transfer | 116 to 149 |
| packed entries for readers, with `api.cpu_percent=100` | 122 to 152 |
| a corrected charge for API calls, and blocks of 2 MiB | 123, 165, 168 |
| [streamed parts](payload-parts.md) | 178, 179, 194 |

The verify stage's queue was then the limit, with 2.4 of 4 cores in use. Letting the leader speculate while it builds was tried and dropped.
Five validators on one core at 4,000/s used 0.149 to 0.169 cores each before the stages, and 0.133 to 0.164 after. Their p99 was 205 to 303 ms before, and 222 to 526 after.

On a Xeon with IFMA, one full run carried 200,000/s, but the archive followed only about half of that. [The cause](readers-and-history.md#an-archive-at-200000-transfers-a-second) was a rate limit.
A joined payload is checked whole if one of its parts is unchecked; checking only that part is the next thing to try.

## Throughput by cores

The [manual's table](../../docs/performance.md#cores) is from one VM whose processors waited under 2 s for their host in a run. Lower rates there had a p99 of 0.25 s (one core, 40,000/s), 0.27 s (two, 70,000/s)
and 1.07 s (four, 120,000/s, the VM's first run). Four validators with eight cores each would leave none for the clients, so that row has two, and each of them admits half of the load.
With two validators, 240,000/s on eight cores and 160,000/s on four fell to 143,000 and 56,000/s, and left transfers without a result.

Two other VMs of that kind waited 44 to 655 s per run, and none of their twelve runs was valid and clean. Four validators with four or five cores carried 122,000 to 154,000/s there, and 55,000/s in the worst run.
In the better of two full runs of `peak`, the p99 of a second was 0.2 to 2.3 s for 27 s, and then the backlog grew to the end. The archive stayed within a few blocks in every run.

On a fourth VM, two more full runs waited 161 and 222 s, and carried 137,000 and 151,000/s. When it became quiet, four validators with five cores carried 218,000 of 240,000/s for 10 s, with a clean checker and a p50 of 1.3 s.
Three with eight cores carried 161,000 of 200,000/s, in a run whose clients fell behind on the other eight.

At 45,000/s the loop's largest costs per transfer are the leader's build, 1.7 µs, and the removal from the pool, 0.3 µs on each validator. So a round of 24,000 transfers spends 40 ms in the build alone.
