# What the redesign gained on real machines

## Problem

The first version took 4.4 rounds of about 100 ms for a transfer, and 40 validators that never equivocated raised p99 to 8 s. Many changes were built side by side,
so their own benchmarks could not say what a client gained. We ran the testbed on main as they landed.

All runs have 300 validators, five to a one-core AMD EPYC machine. Each figure is one run, and runs of one commit differ by about 5% in p50 and 20% in p99.
A row may include other commits than the one that it names. [performance.md](../../docs/performance.md) has the current figures.

## `steady`, 30 s runs

| commit | main change | p50, ms | p99, ms |
| --- | --- | ---: | ---: |
| c0ae835 | first version | 466 | 850 |
| 71419ba | before the changes below | 462 | 779 |
| 6bea0f0 | [shared bodies](columns.md) | 400 | 691 |
| f0b5e08 | columns | 393 | 663 |
| 5297f19 | speculation, while the client still waits for certificates | 407 | 715 |
| 6efaf4d | [summit proofs](summit-proofs.md) | 364 | 730 |
| 0f540a8 | [16 entry nodes](entry-nodes.md) and [fewer broadcast messages](message-cost.md) | 281 to 308 | 555 to 606 |
| 9df848d | many small changes | 271 | 499 |
| cef634d, 45 s | [less CPU time a round](cpu-per-round.md) | 230 to 239 | 408 to 517 |

## Wrong guesses

- **That bytes and signatures set the round.** The largest step came from sending fewer messages. The guests looked half idle while their hosts charged them over 90% of a core for the tunnels.
- **That a worker thread for execution would help.** On a shared core it cost 37 ms of p50 (414 against 377), so execution runs inline there.
- **That ban credit would move the headline.** `fork-bomb` at seed 1 has a p50 of 282 ms and a p99 of 557 ms without it, and 296 and 581 ms with it, on other machines. With 20 banned, the
  remaining validators probably still reach the 249 that one summit level needs. It gains in a simulated outage, where they do not.
- **That the flushes were all that slowed a large state.** With 10 million accounts, rounds still take 141 ms instead of 78. The machines' kernel time rises from 18% to 24% of a core
  although they run 45% fewer rounds. We suspect page faults on five sets of mapped files of 600 MiB each, but have no profile. The run was also on other machines than its reference.

## Full blocks

| build | 15,000 transfers a second |
| --- | --- |
| signatures checked before the vote, all honest | orders 12,400/s; p50 3.3 s |
| [after the vote](signature-checks.md) | keeps up; p50 1.5 s |
| a474439, `burst` | orders 13,800/s; p99 25 s |
| 7090dc8, where a busy sender's window and the pool's capacity recover quickly from refusals | keeps up; p99 2.7 s |
| cef634d | p99 2.0 s |

## What only the last runs showed

- **Readers at 50% stopped for good** in `catch-up-storm-large`. While 51 validators were away and 20 banned, no block could reach 50%. Afterwards a node offered a summit proof only for
  a height in its cache of recent blocks, and a certificate at 50% needs 250 signers. We inferred that cause from the code and reproduced it in a unit test. A node now links an old height to a later summit (838f366).
- **A sync starved the core's tasks**, in 3 of 2,304 simulated attacks at 100 and 300 validators ([late-resumptions.md](../bugs/late-resumptions.md)). 100,000 small attacks had not shown it.

## What to try next

1. Profile the kernel in `large-state`. The same cost probably keeps the storm with 10 million accounts at 157 s.
2. Charge a peer for its packets before reading them. Floods inside the limits saturate a shared core ([worst-attack.md](worst-attack.md)).
3. Stagger the handshakes and the joins of returning validators, which are the storm's two latency peaks ([slow-links.md](slow-links.md)).
4. Take the next leader's sync of its own confirmation off the path to its proposal: 4.5 ms a round, and 86 to 244 ms in four of nine slow rounds that we traced.

## The measurements behind the hardware table

As of the commit "Record each change's gain in peak, and the new defaults".

The table in operations.md adds a margin to this measured use of an earlier version. The runs have 1 million accounts, five validators to each AMD EPYC core with IFMA, and unlimited links (method).

| scenario | node | cores | MiB | Mbit/s sent | Mbit/s received |
| --- | --- | ---: | ---: | ---: | ---: |
| `steady`, 3,000/s | mean validator / busiest | 0.06 / 0.11 | 123 / 125 | 8 / 14 | 8 / 8 |
| | archive | 0.09 | 62 | 0 to peers | 5 |
| `steady --rate 15000` | mean validator / busiest | 0.09 / 0.12 | 135 / 140 | 16 / 29 | 16 / 17 |
| | archive | 0.09 | 91 | 0 to peers | 10 |
| `thousand`: 1,000 validators under attack, 3,000/s | mean validator / busiest | 0.06 / 0.12 | 166 / 199 | 6 / 12 | 6 / 7 |
