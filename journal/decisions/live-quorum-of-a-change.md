# How a leader knows that the new set has a live quorum

**Problem.** A block's changes are valid if a quorum of the new set has units of the last 16 rounds. Rounds do not advance in a stall, so that window can be arbitrarily long, and a change to a set without a running quorum ends the chain.

| option | result |
| --- | --- |
| Propose no change for 16 rounds after a stall | Shipped, and extended twice: to restarts, and to jumps of the round. Each trigger guesses at a stall from local events, and [tests found further ones that it missed](../bugs/change-outlasted-the-hold-after-a-stall.md). |
| Count only units of the last one or two rounds | Not built. In the stalled round, those are the units of the failed validators. |
| Count only units of rounds after the one in which the leader got the change | Not built. A leader that resumes from a pause gets the change in a round that the others left long ago. |
| Order the change in one block, and apply it in a later one | Not built. It is a validity rule, so it also binds hostile leaders, but it needs a new block format and does nothing for chains under rules version 2. |
| Require citations of the own unit of four rounds ago | Shipped first. In seed 1986 of the suite `changes`, the peers of a validator that is a quorum alone lag by several rounds, so its removal never applied. |
| Require citations of an own unit, and steady arrivals | Shipped second. It measured the unit's age only in rounds, so [a stall could lie between the citations and the proposal](../bugs/pending-change-outlasted-a-stall.md). |
| Also limit that unit's age to a constant | Not built. The older challenge needs 16 idle rounds, or 4 s, and so would miss shorter stalls. |
| Also limit each interval between own units to a constant | With 1 s, no change applied at a one-way delay of 800 ms, or with `min_round = "1.5s"`. |
| **Also limit each such interval by the leader timeout** | Chosen. |

**The rule** (`Core.addChanges`). The *challenge* is the leader's own unit of 4 rounds ago or, if that gives no change, of 16 rounds ago. The leader proposes only changes that it held when it signed that unit, and counts a validator only if

1. the validator's unit in the proposal cites the challenge, so it ran after the leader had got the change; and
2. new units of the validator arrived in the last 4 rounds, and 8 to 12 rounds ago. Arrivals, unlike the rounds of the units, do not depend on a constant lag.

Without the second condition, a change that waits for an absent validator applies at its return, by the response of one that failed just before the stall.

A challenge expires once the node has signed nothing for `min_round` plus two leader timeouts, or at least 1 s, by its monotonic clock. The timeout is the one from before that interval. One measurement thus covers a stall, a pause and a partition, and a restart keeps no challenge.
The rule holds under every rules version.

**Cost.** No change applies while every round exceeds twice `max_timeout` (8 s by default). With an `idle_round` above 1 s, each idle round expires the challenges, so a pending change causes four prompt rounds after it.

**Limits.** Validators that fail after their response, in the few rounds before the proposal or at any time after it, still count.

That showed in 1 of 18 trials with seven real validators, of which three were killed around the first round that allows changes. The change's block was proposed 72 ms after the kill, on the last units of the failed ones. The other four voted for it, and it became final when one returned.
In a simulated sweep of the failure time in steps of 30 ms, the outcome switches exactly once:

| failure | two of seven fail | three fail, and one returns |
| --- | --- | --- |
| before the switch | no change, and the chain continues | the same after the stall |
| the switch, before the proposal | 3 rounds, or 313 ms | 1 round, or 206 ms |
| from then on, also after finality | the new set stalls until they return | the same |

So such a failure has the outcome of one that comes at most four rounds later, after the change. `TestFailureDuringAChangeEqualsOneBeforeOrAfterIt` checks that bound, both outcomes and the recovery.
Another rule can only move the switch. Some unit makes the change irrevocable, and its creator cannot know of a failure within the last network delay.

- Voters could reject the block once they miss the failed validators. But they cannot tell a failure from a partition, and a block with a majority may be final elsewhere.
- The old set could take a stalled change back. That needs a new protocol in which a third of the new set gives up its epoch, and it would serve failures after finality just as well.

Validity is unchanged, so a hostile leader can still use the 16-round window for a change that its signers have submitted. It can do similar harm by counting as active and then stopping.
