# One pacemaker

Simulated figures are from `bulrush-sim latency --validators 60 --rate 1000` with the [cost model](simulator-costs.md), one seed unless stated, in ms. Rounds take 31 to 38 ms there,
so the 150 ms minimum makes a timeout dearer than at 300 validators. Costs and other code changed between tables: compare only within one.

## Problem

A stalled round fell back to all-to-all messages, 74 times as many at 300 validators. Small networks had rules to enter that mode sooner and large ones to avoid it,
so the large campaigns tested another protocol than the testbed ran ([resumption.md](resumption.md)).

Validators that never equivocated could also set the pace. One shard restarted the timeout, late units made every leader wait, and slow rounds raised the estimate behind the next timeout.

## Design

Commit `ff174c9` replaces the modes; its parent has them. Units go only to the round's ranked leaders, twice as many after each timeout.

| option | decision |
| --- | --- |
| Doubling up to all validators | Not built. Every collector accepts its own first chain from an equivocator, which is what made recoveries take megabytes of forks. After a heal, all would also act at once. |
| Doubling up to 16 leaders (chosen) | With a third absent, all of 8 leaders fail once in 6,600 rounds, and all of 16 once in 43 million. Fetching spreads the units in that case, and validators close the round with witnesses. |
| Confirming a proposal without its payload after a timeout | Removed. It spent a round on a hostile leader. A backup now proposes in the same round. |

On the testbed, with 300 validators at 3,000 transfers a second, single runs. The later commits also have other changes, such as summit proofs:

| p99, s | `c0ae835` | with the pacemaker |
| --- | ---: | ---: |
| `slow-leaders`, first and second half | 4.8, 4.0 | 1.14, 0.63 (`692a9c5` with an early version of the new broadcast) |
| `outage`, when 50 more stop | 5.3 | 0.67 (`31041bc`) |
| `outage`, with 210 | 2.6 | 0.73 |
| `outage`, when all return | 9.2 | 2.03 |

## What each rule gains

| rule | scenario | without | with |
| --- | --- | --- | --- |
| Only punctual validators lead | `slow-leaders`, no scoring | p99 600 | 295 |
| The next leader fetches from several senders | `excluding_leader` | p99 350, 3.4 timeouts each | 220, none |
| A leader without a quorum shares its units | `splitting_leader`, first 15 s | p99 895 | 750 |
| Fetching from the first timeout, not the second | `splitting_leader` / `bad_leader` at 100, no scoring | p99 895 / 715 | 750 / 670 |
| Three slow rounds raise the estimate | 25 times the load at 24 validators, 3 seeds | 0.8 to 2.0 timeouts each, 2 or 3 honest leaders demoted | 0.3, none |
| No witness step while rounds certify blocks | `outage`, with 70% | a block every 66, p99 260 | 38, 230 |
| Waiting half a round for a level, not a quarter | `wide-area` / `worldwide` at 64 | p50 585 / 1,235 | 565 / 1,180 |
| Waiting for a margin | the same | p50 570 / 1,180 | 565 / 1,180 |

- Sharing after 0.4 timeouts instead of 0.6 gave 615. That is one usual round, so honest leaders would often broadcast twice. We kept 0.6.
- A timeout of 2 estimates instead of 2.5 gave a p99 of 970 / 1,905 instead of 1,015 / 2,025 over several sites, with a quarter to a half more timeouts.
  On the testbed 0.6 to 0.9% of honest rounds already time out at 2.5.
- The streak rule changes no latency in `burst`, where the percentile catches up within nine rounds.
- The margin gains nothing measurable here, and 5 / 25 ms of the p50 at 100 validators. It stays because all validators of one bundle must also be in the next, which cost a round in [an earlier trace](round-alternatives.md#witness-step).

## Rounds to resume

An era change with two summit levels took eight rounds, which left two for everything else. Runs of `attacks`, up to the resumption:

| witness step while the pipeline is empty | runs | 7 rounds | 8 | 9 | 10 |
| --- | ---: | ---: | ---: | ---: | ---: |
| from three levels, by the expected weight | 20,000 | 70 | 13 | 6 | 1 |
| from two levels, by the collected weight (chosen) | 20,000 | 26 | 2 | 0 | 0 |

With the final rules and fresh seeds, 25,000 complete runs at 4 to 40 validators took at most 8 rounds and 5.7 s.
Up to the resumption, 250 runs at 100 took at most 6 rounds and 6.3 s, and 32 runs at 300 at most 6 rounds and 7.9 s.

The step saves rounds, not time: it takes about as long as a round.

## The backoff

Each of 39 hostile validators could reset the old backoff once, for 18 more rounds, by publishing any first unit. No rule can tell an honest return from a hostile one,
and the quorum may need a single light validator. So a return buys one round plus its share of 48, and resets nothing.
A healed network resumes through another condition: a quorum that agrees on the finalized block and its successor is never delayed, and cannot keep agreeing without producing a certificate.

## One round per turn, or several

Commit `2182070` lets a turn last `roundsPerTurn` rounds, and `9c52a43` removes that. Three seeds:

| scenario | p50, one round | four | p99, one round | four |
| --- | ---: | ---: | --- | --- |
| `steady`, one seed | 120 | 115 | 190 | 200 |
| `fork-bomb` | 125 | 120 | 240, 245, 385 | 320, 430, 275 |
| `wide-area` | 510 | 505 | 885, 1,005, 875 | 1,070, 1,325, 1,025 |
| `stealthy_leader` | 150 | 120 | 300, 300, 300 | 230, 255, 230 |

A leader that follows itself saves only the validation of one proposal, and a bad one costs several timeouts before it is demoted. The last row flatters long turns:
that attacker measures its delay from its own proposal, so its delays overlap. **Choice: one round.** Neither variant ran on real machines beside the other.

## Era changes

Three proposals without a block and round 0 lie between two eras' blocks. In `steady` that is a gap of 165 instead of 64 and a p99 of 185 instead of 165, measured against eras of 2,048 rounds.
That cost remains. Signing round 0 before the checkpoint would save one round, but the argument for safety across eras needs the checkpoint first.
Longer eras would hide it, at the price of a larger DAG, later bans and a longer abstention after a lost disk.

## Slow rounds on the testbed

Traces of every validator, commit `33f8b12` with tracing and unfinished changes to the dissemination, 150 s of `fork-bomb` and 40 s of `steady`:

| cause | evidence | change |
| --- | --- | --- |
| A stuffed block | Half of the validators had decoded some bad leaders' proposals after 76 to 149 ms, and confirmed after 308 to 573. Two of these began the two worst peaks, with three more slow rounds each. The traces lack payload sizes, so the cause is inferred. | Validators now limit the growth of payloads (`consensus/payload_limit.go`). |
| A backup that has its quorum from the failed proposal | It proposed when only 116 to 148 validators had sent it their units and entries. | It collects for half a round instead of a quarter. The gain was not measured. |
| A stalled log sync | In four of the nine slow rounds of `steady`, the leader spent 86 to 244 ms in the sync of an earlier confirmation. The median is 2 ms. | None. |
| Era changes | Two of six were followed within twelve rounds by several rounds of over 300 ms, one of them with such a sync. | None. |

## Wrong guesses

- We sampled whole rounds, timeouts included, so that the estimate would rise when no leader succeeds. With a third of the leaders silent, each timeout lengthened the next.
  A sample now starts with the attempt of the leader that succeeded, which is as long under congestion.
- We expected sharing to make the fetch after the first timeout unnecessary. It does not; see the table.
- Signing window certificates after one timeout looked free. In `fork-bomb` on the testbed each validator signed 68 endorsements in 993 rounds, with no tip collection. They now wait for the second timeout.
- We kept the old delay for an overdue checkpoint as a special case. Once a result needed a quorum's commit hash, a stubborn voter could burn ten rounds anywhere in an era, so it became the first step of the backoff.
- We dropped the slower pace of a validator that is a quorum alone. Absent validators then never returned from behind its send queue.
- Four of the first 12,000 runs stalled for good. A second step in one call replaced the task that the first waited for, and no timer ran.

## Settings of round timing in 0.5.0

As of the commit "Record each change's gain in peak, and the new defaults".

A validator orders the leaders as scheduled, without equivocators. Move to the end those that are demoted or absent for 32 rounds, and those that were not on time in any bundle of rounds r-5 to r-2 that the last confirmed proposal cites. At most three of the latter give way to the first leader. If none does, a first leader that missed two of those bundles changes ranks with a second that missed fewer.

The estimate `E` is the 40th percentile of the last 15 rounds, or the shortest of the last three if that is more.

| setting | value |
| --- | --- |
| Timeout `T` | 2.5 `E`, from 150 ms to 4 s. From the third attempt it doubles, up to 0.5 s. A leader gets none if it is disconnected, or once its proposal lacks a block or exceeds a limit of step 4. |
| Hedge | While rounds certify blocks, the first attempt ends after 0.6 `T` plus a round trip, or 1.1 times the second longest of the last six rounds if that is more. That counts as a timeout only if a backup leads. |
| Floor of `T` | Once two leaders have proposed in one round, it doubles with each round that has two timeouts, from the second. It is also 2.5 times the lag with which the validator handled timeouts in two successive rounds. A certificate removes it, as do the first returning validator and recovered links to a third of the weight. |
| Round duration | At least 25 ms, or 250 ms with nothing to order |
| Leader's wait after a quorum | Up to 0.5 `E` for recently punctual validators that would save a summit level, and 0.15 `E` for a margin |
| Turn of a backup leader | 0.5 `T` |
| Leader without a quorum | After 0.6 `T` it broadcasts its units, with the proposal that they confirm. |
| Witness step | If a summit needs several levels and the last round certified nothing, or the era ends, the leader first broadcasts its witness and collects everyone's. That adds a level. |
| Late validator | It also sends to a later leader, up to 31 rounds ahead. |
| Complaint | A missed turn, a round above 0.67 `T`, omitted units that cost a level, a payload under an eighth of the recent ones, or one whose entries are all dropped. A payload is not judged if all entries of its parent were dropped. |
| Complaint of the predecessor | Also if the leader had to broadcast its units, lacks units for a level, or got its quorum 0.27 `T` after the first third. |
| Early era end | A leader chooses it unless it is a backup, has a complaint about the last 5 rounds, or one of the last 4 blocks is full of requests. After 12 blocks it always does. |
| Backoff | 250 ms, doubling every second round. It is suspended while a quorum agrees, and briefly when a validator returns. |
| Link probes | From a backoff of 1 s on, 64 a second, which peers echo. A link whose response time falls to a quarter, from 0.5 s or more, exempts its share of 12 rounds. For 12 more, a validator follows a third that has ended the round. Each delayed round renews both. |
