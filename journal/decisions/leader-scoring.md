# Leader scoring

## Problem

The chain showed only missed turns, and one era decided. With 0.85 turns per era one miss suspended a validator. Leaders that were slow but never missed stayed for ever,
and by excluding their successors they got 50 of 260 honest validators suspended in the simulator.

Validators must also agree on whom they skip, because each sends its confirmation to one leader.

## Options

| option | decision |
| --- | --- |
| Each validator skips the leaders that it found slow | Not built. A leader that is slow for half of the validators would split every later round. |
| Reports in the units | Not built. The signed header keeps its layout, and reports would keep confirmations from sharing a body. |
| One bit per round in each block | Not built. The chain does not show which leader the validators awaited first. |
| Complaints in each block that name a round and a rank (chosen) | A byte each, and usually none. The next 16 proposers are a sample by weight. What counts as poor is local, so it can change without a new rules version. |

A verdict needs 8 of 16 blocks. Hostile proposers reach that for 0.05% of the turns with 13% of the weight, and for 13% with a third. With "more than a third" they would reach it for 1.3% and 45%.
So with a third of the weight hostile, honest leaders are demoted at times, up to the limit of a third.

## Gain

`bulrush-sim latency --validators 60 --rate 1000 --scenario slow-leaders --behaviors B --duration 24s --windows 2`, p99 in ms of the two halves. `steady` has 185.

| attackers, 8 of 60 | without scoring | with | demoted, hostile / honest |
| --- | --- | --- | --- |
| `bad_leader,withhold_relay` | 445, 595 | 430, 260 | 8 / 0 |
| `splitting_leader` | 685, 620 | 610, 170 | 8 / 0 |
| `deadline_leader` | 385, 385 | 390, 170 | 8 / 0 |

`stealthy_leader` stays under the limit for complaints and is never demoted in the simulator, at a p99 of 300. On the testbed its p99 fell from 1.07 s in the first minute to 0.75 s in the second,
in a run with missing records. Rounds vary more there, which probably exposes it.

## Wrong guesses

- **Blame.** A late leader first got 3 strikes, and 2 went to the predecessor that it complained of. Leaders that only delayed their successors then never reached 6: in a model of 100 eras,
  70 honest validators were suspended and no hostile one. With 2 and 3 it is at most 2 honest ones and at least 36 of 40 hostile ones. A slow leader gains one turn by always blaming its predecessor.
- **Forgiveness.** One strike less per good turn let mediocre leaders drift to the maximum too, where they filled the third and kept all five of the worst out of it. A good turn now removes a quarter.
- **Two offenses.** Demotion always took two poor turns. In 100 s of `fork-bomb` on the testbed, nine of the ten peaks above 1 s came in the first 54 s, in which each bad leader had one or two turns.
  One missed turn now demotes if the round before was in order, for 8 eras instead of 4. The price is that a sudden load or an outage sometimes demotes one honest leader.

## Capture by omission

Leaders that were not on time in four bundles are skipped without any score. Five hostile leaders in succession can therefore omit honest candidates and choose the next leader, and so on.
With a third of the weight, one of 16 ranks is hostile in 99.8% of the rounds, so they would keep the rest of the era. The older rule for inactive leaders had the same weakness.

Only three late leaders are now skipped, which ends such a succession after five rounds on average. Validators without a unit for 32 rounds are skipped without limit.
When 30% stop at once, 0.8% of the next 32 rounds therefore still time out. These figures are calculated; no attacker tries the capture.

## Settings of scoring in 0.5.0

As of the commit "Record each change's gain in peak, and the new defaults".

- A demoted validator is suspended from leading for 8 periods of `era_rounds` blocks, doubling with every 3 strikes above 6, up to 64.
- Those with the most strikes are suspended first, as long as they and the banned validators have at most a third of the weight.

A block lists up to 32 *complaints*: turns of the last 16 rounds, by age and rank, that its proposer found poor.
The *complaint limit* excludes the ranks behind the proposer of a round's block, and allows two complaints about a round without a block.
A turn is *poor* if at least half of the blocks of the next 16 rounds, and at least four, complain of it. Under rules version 1, two of four suffice.

| turn | strikes, at most 40 |
| --- | --- |
| Not poor, with a block | three-quarters remain, rounded down |
| Poor, with a block that complains of the previous round's block | 2 more, and 3 more for that block's proposer |
| Poor, without a block, after a round with a block and complaints in under a quarter of the blocks | 6 more |
| Any other poor turn | 3 more |

New strikes that leave a leader with 6 or more demote it. If the third has room, it gets no further strikes in that era, and validators skip it from four rounds later on.

Each round has up to 16 ranked leaders, drawn by weight from a stream seeded with the chain id, era number and round. Standings only filter that stream.
