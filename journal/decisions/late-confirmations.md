# Confirmations that miss the proposal

In `fork-bomb` on 300 validators, 2 to 4% of the leaders proposed a few confirmations short of a summit level, and most third leaders of an era did.
Those confirmations arrived moments later, but stayed out of the DAG until the next bundle, so the clients of one block waited another round.

A summit proof needs only signed headers. A collector now adds a late header to its early proofs if it has the body of a counted confirmation and extends its creator's chain.

| option | verdict |
| --- | --- |
| Admit the late units to the DAG | Not built. An equivocator could give the last collector one first chain and the next collector another. |
| Count them in every proof | Failed in the simulator. The log names a proof's units by sequence, so a restart could not read it. |
| Count them only in early proofs, which are not logged | Chosen. |

`bulrush-sim latency --scenario uneven --duration 15s`, 60 validators, seeds 1 to 4, p99 with early results: 325, 484, 460 and 595 ms before, and 275, 484, 450 and 565 after.
In one run of `fork-bomb` that switched the change every 3 s, the blocks whose collector missed the level had a median latency of 222 ms without it (9 blocks) and 192 with it (22). Others had 150.
The first blocks of an era gained nothing, and the run's p99 was set by other events.
