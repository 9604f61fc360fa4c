# The worst attack without equivocation

Figures are simulated p99 latencies in ms, from `bulrush-sim latency --scenario slow-leaders --validators 75 --behaviors B`, with 10 colluders and one seed unless stated.
Honest validators give 185 there, with rounds of 30. Seeds differ by up to a factor of two, so small differences mean nothing. No figure is from real machines.

## Problem

[Scoring](leader-scoring.md) had made the attackers of `slow-leaders` harmless. The author of the attacks below had written none of the defenses.

## Attempts before any fix

Commit `98fa569`, `--rate 1000 --duration 16s --windows 2`:

| behaviors | first, second half | demoted, honest / hostile |
| --- | --- | --- |
| those of `slow-leaders` | 195, 205 | 0 / 0 |
| `withhold_relay` | 180, 175 | 0 / 0 |
| `bad_leader,withhold_relay` | 505, 290 | 3 / 9 |
| `stealthy_leader,withhold_relay,false_attestations` | 565, 210 | 0 / 8 |
| `bloated_units` | 645, 260 | 0 / 8 |
| `splitting_leader,withhold_relay` | 720, 775 | 0 / 9 |
| `packet_flood` | 460, 540 | 0 / 0 |
| `framing_leader` | 410, 440 | 3 / 0 |
| `stuffing_leader` | 945, 1,285 | 10 / 6 |
| `stuffing_leader,withhold_relay` and `stealthy_leader` | 640, 470 | 0 / 10 |
| the same two and `splitting_leader` | 945, 930 | 2 / 10 |
| the same two and `framing_leader` | 1,035, 610 | 8 / 8 |
| those three and `request_flood` | 1,705, 695 | 4 / 7 |

`bloated_units` and `false_attestations` never propose, so their first halves show missed turns, not large bundles. No attacker both bloats its units and leads.
Their second halves mean little: like `stubborn_voter`, they ended with their first era, because their replicas took the attack's units for another process's. They now persist.
At 3,000 transfers a second, `request_flood`, `signature_flood` and `shard_flood` alone give at most 390, 570 and 530.

The two new attacks on leaders share a mechanism: **their cost falls on a later round, whose honest leader gets the complaints.**

## Full blocks

Validators execute a block after they confirm it, so 640 KiB of a leader's own entries delay the next rounds.

| option | decision |
| --- | --- |
| A complaint of a block far above its neighbours | Not built. Each attacker gets two turns, and a client's batch would count against an honest leader. |
| Enforce the pools' rule: twice the largest of four blocks | Not built. One of the last four blocks is hostile 44% of the time, so colluders would raise each other's limit. |
| Confirm at most 160 KiB, or four times the median of five blocks (chosen, `b3c0301`) | Honest leaders build to the same limit. It is no rule of validity. |

The attacker now fills its block up to the limit. First 20 s at 3,000 a second, with this change alone:

| behaviors | before | after | honest demoted |
| --- | ---: | ---: | --- |
| `stuffing_leader,withhold_relay` | 1,010 | 375 | 12, then 0 |
| `framing_leader,stuffing_leader` | 995 | 655 | 9, then 5 |

The price is calculated, not measured: a sudden backlog gets three blocks of 160 KiB instead of one before they grow.

## Framing the next leader

`framing_leader` serves just under a quorum, and its accomplices withhold their confirmations. A fifth of the validators complain of it, and all others of the next leader.
That leader got the proposal on time, so it had no complaint of its predecessor. `staggered_leader` beat the first fix by serving the rest half a timeout later. 60 s at 3,000 a second, with `withhold_relay`:

| attacker | a leader complains of its predecessor | thirds of the run | demoted, honest / hostile |
| --- | --- | --- | --- |
| `framing_leader` | only if that one was poor | 465, 490, 480 | 24 / 0 |
| `framing_leader` | also if it must share its units, or lacks a level (`2ec0dd9`) | 445, 185, 190 | 0 / 10 |
| `staggered_leader` | the same | 345, 365, 360 | 4 / 0 |
| `staggered_leader` | also if the second half of its quorum took 0.27 timeouts (`d5fa726`) | 340, 370, 325 | 0 / 4 |

The complaint counts only if the successor's turn is poor, and a hostile successor could always make it. Among honest validators it adds 3 strikes for the predecessor to some poor turns.
The first of these commits also closes a gap found by reading: a proposal that cited another of its round was never checked for omitted units.

## Attempts after the fixes

First 20 s at 3,000 a second, in which the attackers still lead. The base is `framing_leader,stuffing_leader,withhold_relay`.

| attempt | p99 |
| --- | --- |
| the base before the fixes, three seeds | 895, 1,305, 1,615 |
| the base, three seeds | 680, 570, 1,060 |
| with `bare_quorum_leader`, three seeds: `slow-leaders-worst` | 785, 705, 1,235 |
| with `request_flood` | 575 |
| with `framed_relays,erratic_confirmations` | 625, and 6 honest leaders demoted |
| with eras of 32 rounds, where honest validators have 255 | 745 |
| `splitting_leader` instead of `framing_leader` | 700 |
| `staggered_leader` instead | 460 |
| `stealthy_leader` instead | 410 |
| only `framed_relays,withhold_relay,erratic_confirmations` | 315 |

The best gains 18%. With 300 validators, `slow-leaders-worst` has a p50 of 475 and a p99 of 1,610 in its first 16 s, in which 4 of 40 attackers and no honest leader are demoted.
A longer run at that size needs over 12 GiB. No attacker acts specially at an era change; short eras only make its turns coincide with one.

## Not fixed: small packets

`packet_flood` stays inside the limits on reading. It gives 1,030 at 150 validators and **2,120 at 300**, in runs of 4 and 3 s, and 955 at 75 together with `framing_leader,stuffing_leader`. Finality continues.

A prototype paused the reading from a peer for 4 s once it exceeded its share of 1,920 messages a second, which took the 955 to 585. We did not commit it. The simulator drops a paused peer's packets for free,
whereas much of a real packet's cost is [the host's](message-cost.md) and is paid before the node reads it. The backlog after a long pause or partition could also trip the limit for an honest peer.
The scenario `packet-flood` must first show what real machines pay.

## Wrong guesses

- We expected two relays per receiver to be the weak point. Withholding gains nothing by itself, and little with framed scores.
- Each hostile turn slows two rounds, so we expected a third of the weight to raise the 40th percentile, and with it the timeout, without limit. With 7 of 22 hostile and rounds of 76,
  the first and last 30 s of 90 had 2,220 and 2,050 for framing with bare quorums, and 985 and 1,280 for staggering, both with stuffed blocks. No gap exceeded 1.2 s.
- The first regression test counted demotions among 15 validators, and passed without the last rule. It now asserts the complaint itself.

## Later attempts

Small packets now meet a [flood guard](packet-floods.md).

Against `slow-leaders-worst` we let every validator fetch after the first timeout, not only the collectors. At 75 validators, in 6 s with seeds 1 to 5,
the p99 went from 1,500, 800, 575, 610 and 1,085 to 1,100, 715, 570, 720 and 1,195. That is within the noise, and each failed turn would cost 600 more messages, so it was not kept.
