# Block time

## Problem

Transfers could not expire, statements had no dates, and seven mechanisms guessed whether a node was current, all because blocks had no time.

## Rule

A block's time is at least its parent's, and validity reads no clock. A validator confirms a new block only if its time is at most one second
ahead of the local clock, equals the parent's, or already has enough votes: over a third of the weight for a lead of up to 5 s, which beyond that must also be a majority of the active weight. The first leader of a round uses its clock.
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

## Fast clocks

Over a third of the votes first sufficed for any lead, so 6 of 15 fast clocks advanced the time by a day. That cannot be undone: an earlier time would make a transfer valid again after the proof of its expiry.
The first fix required a majority of the total weight for a lead above 5 s. Six simulations of 20 s for each row, with 15 validators and errors of a day:

| fast | slow | absent | runs whose time advanced, before and now | time per block, before and now |
| ---: | ---: | ---: | --- | --- |
| 6 | 0 | 0 | 6, 0 | 133, 136 ms |
| 7 | 0 | 0 | 6, 0 | 146, 155 ms |
| 7 | 0 | 4 | 6, 0 | 202, 278 ms |
| 8 | 0 | 0 | 6, 6 | 168, 180 ms |
| 0 | 7 | 0 | 0, 0 | 186, 186 ms |
| 0 | 3 | 4 | 0, 0 | 143, 141 ms |
| 0 | 4 | 4 | 0, 0 | 175, 634 ms |

The cost is in the last row: rounds fail once the slow and the absent are half of the weight, instead of two-thirds. With 9 slow clocks, the time now stays behind, as it did with 10.
Correcting the clocks ends both. The margin of 5 s spares ordinary drift that cost.

That table measured rounds, and missed that the time itself stopped. An independent test showed it with one slow clock and one stopped validator of four: after a minute, no client signed a transfer.
So the majority is now one of the *active* weight (`TestSlowClockAndAnAbsentValidatorDoNotStopTheTime`). In return, the row with 7 fast and 4 absent validators has the result of before again.

**A majority is the best bound.** After a stall of a day, let the validators A have correct clocks, and a minority B clocks that are a day slow. The time must then advance.
After a short stall, let A be a day fast and B correct. Every clock, disk and message is the same, so it advances too. Tolerating more fast clocks means that fewer than half, if slow, hold the time back.

| option for a fast majority | result |
| --- | --- |
| Refuse to cite the votes for such a block | Not built. Units cannot be withdrawn, so the chain would stop until real time reaches the block's. |
| Limit the time's growth per block | Not built. Blocks follow each other in milliseconds, so a limit that repairs a stall within a minute protects for a minute. |
| Ignore a step of the wall clock against the monotonic clock | Not built. It misses a wrong clock at a start, and a resumed virtual machine or a corrected clock would hold the time back until a restart. |

## What remains

- A majority with fast clocks can advance the time irreversibly (`TestLimitFastClocksOfAMajorityAdvanceTheTime`).
- A validator whose clock is more than a second slow confirms only after it has seen a third of the votes, which is a round late. No timer wakes it when its clock reaches the block's time.
