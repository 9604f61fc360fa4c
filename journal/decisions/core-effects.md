# Events in, effects out, and what may leave the loop

## Problem

The core validated, fetched, built and executed payloads through callbacks, some from inside the predicate `isAvailable`. The block store executed blocks, and the ledger called
the store back. So nothing could be reordered: a validator executed the previous block before it signed, and relayed no shard during an fsync.

## Tasks

The core now lists its work in `Output.Tasks` and takes the results as events (d22ce3e). `replica/executor` calls the application and then the store (1b37b1e).

| Option | Verdict |
| --- | --- |
| Each task is emitted once, and the replica queues it | Not built. The queue and the core must agree after catch-up, an era change and a restart. |
| Every `Output` repeats the tasks that are still needed | Chosen. The replica runs the most urgent one and forgets the rest. It costs two more calls of `Advance` a round. |

A payload has three states, not two. With only "ready" and "missing", a validator that had timed out would confirm without the block while its payload was being checked.
So the round waits for the caller's first response.

Two errors came from splitting one call into two:

- `BuildPayload` empties the leader's inbox. In the second call the leader saw nothing pending and waited for the idle round. Fault-free simulations had leader timeouts.
- A second detection in one `Advance` cleared the speculation task but left the round blocked. A validator that rejoined after a timeout never signed again (692a9c5).
  Tasks are now completed at the end of `Advance`, and a blocked round is always due again.

## The worker

Payload checks, execution and syncs are jobs (b0d7435). One runs at a time; meanwhile the loop relays and assembles shards and defers all other messages.
Letting the core run beside a job was not built: every handler that touches the pool, the log or the store would need a lock, and on one core nothing would gain.

**Wrong guess:** a handoff costs microseconds, so it is free. On a shared 32-core machine, 16 validators on four cores used 0.077 to 0.080 cores each with the worker and
0.076 to 0.094 without (three runs each), which seemed to confirm it. On the testbed, with 300 validators, five to a core, at 3,000/s, one run each on the same machines:

| jobs run | blocks/s | p50 | p99 |
| --- | ---: | ---: | ---: |
| on the worker | 8.7 | 414 ms | 700 ms |
| inline | 9.8 | 377 ms | 663 ms |

The probable cause, not isolated: at each handoff, readers and API handlers run ahead of the own unit. So a node with one CPU runs jobs inline (1084afa), and there it still relays
no shard during an fsync. The worker's gain on larger machines is not measured.
