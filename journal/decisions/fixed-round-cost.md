# The fixed cost of a round

## Problem

Five of the testbed's 300 validators share a core, so a millisecond of CPU time per round costs up to five in the round. In `fork-bomb` a validator spent about 5.5 ms
per round. The profiles of three validators gave 19% to `detectFinality`, 13.5% of it to the search for all thresholds, 7% to the log's writes and syncs, and 4% to
encoding proofs for the log, which was also 18% of all allocated bytes.

## The benchmark

`BenchmarkRound` missed the search, because its late validators are one round late. With validators that lag by many rounds or are down, every threshold above 33% has
its latch at another height, and each latch starts a search over dozens of slots that fails. `BenchmarkLaggingRounds` (package `finality`) has such validators and cold caches.
It gave 0.85 to 1.04 ms per round, where the testbed had 0.8.

The machine had a load average of 50 to 80 on 32 cores. Old and new ran alternately, three times each. No change was measured by itself on the testbed.

## What each change gained

| change | before | after | measured by |
| --- | ---: | ---: | --- |
| Group a panorama's entries by slot once, instead of comparing it with each slot | 849 to 1,039 µs | 300 to 341 µs | `BenchmarkLaggingRounds`, all thresholds, late in an era |
| The same, for 33% | 120 to 132 µs | 81 to 90 µs | the same |
| Search only up to 33% | 300 to 341 µs | 10 to 12 µs | the same |
| Log a proof as references to its logged units, and encode it only for a new log or a peer | 86 KB per sync | 41 KB | the simulator's `fork-bomb`, 300 validators, equal traces |
| The first leader syncs its proofs with its proposal | 2 syncs | 1 | see below |
| Prune broadcasts once per round; skip unchanged heights, and summit proofs whose threshold has not grown | | | not timed; the first two were under 1% each of the testbed's profile |

Together, the advance step of `BenchmarkRound` fell from 368-415 to 294-320 µs, with 20 faulty validators from 452-508 to 300-329, and with 40 hostile ones from 1,182-1,402 to 821-891.

**The searches above 33% decided nothing.** A node reports such a threshold only up to the height of a logged certificate of that threshold, and the tally of that certificate
raises the latch. A temporary second detector searched all thresholds in 1,200 simulator runs of three suites, and never allowed a higher reported height.
One result differs: of two conflicting summits above 33%, a node now records a conflict at 33%. It halts either way.

**A proof with a known equivocator among its signers is logged whole**, because a sequence does not identify that validator's unit. A new log holds whole proofs too.

**The leader's first sync** took 1.8 ms in the median of the testbed's traces, but mostly overlapped its wait for further units. Only in 13 to 19% of the rounds did the proposal begin
within 2 to 3 ms of its end, so we expect at most 0.5 to 0.7 ms per round. The simulator, whose sync takes 0.4 ms, showed no gain (150 validators: 43 and 44 ms before, 43 and 45 after).
The leader's own clients get that certificate later by the wait for units.

## Wrong guesses, and what was not built

- We planned to move the other thresholds behind the confirmation. Their latches would have needed a second sync, and the time would still have been taken from the other validators of the core.
- We took the median of 4.7 ms for a follower's sync as disk time. The fastest tenth take 0.8 ms, so most of it is probably the wait for the core, which only less CPU time shortens.
- Certificates and summit proofs stay before the confirmation, because they share its sync.
- The two writes after a sync stay, because they reveal damage and older copies. `O_DIRECT` would save the copy and the eviction, about 0.1 ms by our estimate, but not every file system has it.
- Reusing the 30 KB of a column's members and checks, and deriving a base from its proposal's groups, would each save under 0.5%.

## What is left

A sync now writes the payload and 64 bytes of signature per unit, and little else. In `BenchmarkRound`, about 1.05 ms are unit signatures and 0.7 ms everything else:
0.3 for finality, proofs, signing and the log record, 0.2 for adding units, and 0.2 for parsing and unit ids. Most of that is the first cache miss on each unit of the last two rounds.
