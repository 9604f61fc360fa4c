# Block time

## Problem

Transfers could not expire, statements had no dates, and seven mechanisms guessed whether a node was current, all because blocks had no time.

## Rule

A block's time is at least its parent's, and validity reads no clock. A validator confirms a new block only if its time is at most one second
ahead of the local clock, equals the parent's, or already has the votes of over a third of the weight. The first leader of a round uses its clock.
A backup leader repeats the parent's time, as does any leader after four rounds without a certificate.

## Options

| option | result |
| --- | --- |
| The median of times in the units | Not built. Confirmations of one proposal share one body, and a time in each would end that: 8 more bytes and one more body hash per unit. |
| A lower bound on the time too | Not built. A slow clock on a third of the weight would then stop the chain. |
| Accept a future time once over a third **cites** the proposal | The first design. **Unsafe:** witnesses and backup proposals cite every valid unit, also one that their signer rejected. With 2 of 7 validators a day ahead and scrambled links, a block of tomorrow became final in at least 19 of 30 seeds. That expires every pending transfer and freezes the time for a day. |
| Accept it once over a third **votes** for the block | Chosen. 0 of the same 30 seeds (`TestHostileLeadersCannotAdvanceTheTime`). |

The payload and complaint limits use the citation rule, which is where the first design came from. It is harmless there, because passing those limits has no lasting effect.

With 2, 6 and all of 15 clocks wrong by a day in either direction, finality continues (`TestWrongClocksNeverStopFinality`).

## What remains

- A third of the weight with fast clocks can advance the time irreversibly.
- A validator whose clock is more than a second slow confirms only after it has seen a third of the votes, which is a round late. No timer wakes it when its clock reaches the block's time.
