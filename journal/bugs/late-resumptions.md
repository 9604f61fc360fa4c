# Late resumptions at 300 validators

## Problem

On commit cef634d, `bulrush-sim run --suite attacks --validators 300 --until-resumed --first SEED --count 1` has no
final block within 10 s of the heal for the four seeds below. All four keep the limit of 10 rounds. In each, a third of
the weight is hostile, five honest validators share a core, and the heal precedes the network's first final block.

## Numbers

Measured in a copy with the limits raised: virtual seconds / rounds from the heal, one run each.
Every change draws a new schedule, so differences of a few seconds may be noise.

| seed | attackers | cef634d | unlimited uplinks | free CPU | a core each | tasks first |
| --- | --- | ---: | ---: | ---: | ---: | ---: |
| 2300115 | 108 `endorsed_confirmations` | 50.5 / 4 | 42.3 / 3 | 0.4 / 3 | 0.5 / 1 | 6.9 / 4 |
| 2300200 | 45 `request_flood`, 60 others | 18.9 / 5 | 15.1 / 5 | 1.1 / 4 | 0.7 / 2 | 6.9 / 5 |
| 2300074 | 50 `request_flood`, 44 `fork_bomb` | 14.9 / 8 | 11.6 / 6 | 3.7 / 5 | 0.9 / 1 | 10.8 / 6 |
| 2300089 | 51 `request_flood`, 67 `twins` | 10.5 / 6 | 8.8 / 5 | 2.2 / 3 | 1.6 / 1 | 8.6 / 5 |

Unlimited uplinks and free CPU apply to the honest nodes from the heal on, and the last two columns to the whole run.
"Tasks first" is the prototype of [the fix](#the-fix-for-cause-1).

## Cause 1: syncs starve the tasks (2300115, 2300200)

This was a defect of the replica and [is fixed](#the-fix-for-cause-1); this section describes cef634d.
If an output of the core needs a sync, `advanceCore` starts the sync and discards the
output's tasks, which the core repeats in its next output. But the next step first handles the new messages, and each
endorsement of a tip or window request needs another sync. While every step has such a request, no payload check or
execution starts. A core that waits for a task does not advance its pacemaker, so no timeout expires either.

- Measured in 2300115: 137 of 192 honest validators stay in attempt 0 of round 2 from 3.5 s to 36 s of the run.
  At 22 s, the median validator in attempt 0 has discarded blocking tasks in 21 successive outputs.
- Measured in 2300200: from 11 s to 17 s, about 81 of 195 have discarded them in at least 3 successive outputs, and
  one in 87. No proposal is signed between 9.0 s and 17.6 s.
- Inferred for 2300115: the starvation ends only when the [work budget](../decisions/work-budget.md) pauses the attackers.
  20 dropped requests a second cost 80 tokens and about 15 return, so the 2,096 tokens above the pause limit last 32 s.
- Inferred for 2300200: the flooders' window requests cause the syncs. Those are endorsed after a round's second
  timeout, and most starved validators are in attempt 2.

The node runs the same code. We did not try to reproduce this with real processes.

## Cause 2: floods of small requests saturate the cores (all four)

The simulator charges 120 µs for a received packet and 260 µs for a sent one. Each flooder sends each node 20 requests a
second. With 50 flooders, receiving takes 50 × 20 × 120 µs × 5 validators = 60% of a core; with 108 it would take 130%,
except that a busy node reads several messages at once.

Measured over the 10 s after the heal, the cores are 96 to 100% busy. Receiving takes 53 to 58% and sending 39 to 42%;
in 2300115 they take 76% and 19%. Seeds 2300074 and 2300089 have little starvation (at most 2 and 19 validators at once),
and their rounds take 1.5 to 3 s. We infer from the table that CPU time, not the links, is their main limit.

## Options

| option | result |
| --- | --- |
| Tasks first: after a sync that discarded tasks, advance the core once without handling the inbox. | Chosen. Its prototype is measured above. |
| Repeat an endorsement without a sync if its record is already durable. | Not built. It would save syncs, but distinct requests could still starve the tasks. |
| Pause a flooding peer sooner, with a lower token capacity or a higher cost for repeated requests. | Not built. It addresses cause 2, at the risk of pausing honest peers. |

"Tasks first" made `TestValidatorOnANarrowLinkServesWithoutInterruptionAndHoldsAllEvidence` fail. On 3ee091d that test
depended on its seed: of 20 successive seeds, 14 failed without the change and 12 with it.

## The fix for cause 1

The replica implements "tasks first" with one addition: it never skips the inbox twice in a row. In the prototype, a step
that skipped the inbox could sync and postpone its tasks again, and no rule bounded the inbox during such a sequence.
The tasks come from a new output of the core, so none is stale or runs twice, and messages still leave after their sync.
The cost is that a timeout can expire one step before a queued message is handled.

`TestRepeatedTipRequestsDoNotStarvePayloadChecks` fails without the fix. Applied to 3ee091d, the fix passes `attacks` seeds
0 to 4,999 at the default sizes, and seed 2200014 at 100 validators resumes after 6.8 s instead of exceeding 10 s.
At 300 validators, 2300200 resumes after 6.7 s and 2300089 after 9.4 s; 2300115 was measured only with the prototype.
Cause 2 remains, and 2300074 still exceeds 10 s.
