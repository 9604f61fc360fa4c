# Payloads in parts, ahead of their proposals

## Problem

A round took about 50 ms and 42 to 75 µs per transfer, because the leader's build, the broadcast, the checks and the collection of units [took turns](round-timeline.md).
With a core per validator that serial path limited the network to 47,000 transfers/s while validators used 0.3 of their cores.

## Mechanism

A part is an ordinary payload. A proposal names parts by hash and carries a remainder. A receiver joins their entries and checks the result against the block's payload hash.
So the stored block, validity and the safety argument do not change, and a node that lacks a part can always fetch the whole payload.
A pool holds forwarded transfers back until the rounds that can order them have passed, so no transfer is broadcast twice. A test bounds the excess at 10%.

| design | who builds parts | commit |
| --- | --- | --- |
| A | The leader of the round, one or two rounds ahead. It cites only its own part. | `2c80399d`, "Stream payloads ahead of their proposals under load" |
| B | The first four leaders of the round, each from a quarter of the forwarders. Any proposer cites them. | `b1b17a64`, "Let four disseminators stream the parts of a round" |
| B with receipts | As B, but a proposer cites another's part only if over half of the weight holds it. | `d559503d`, "Cite only available parts, and stream only on an unshared core", which removes A |

## A core per validator

[On 287 machines](national-run.md), with a burst of 65,000/s, one run each:

| design | ordered | p50, ms | p99, ms |
| --- | ---: | ---: | ---: |
| payload in the proposal | 47,000/s | 5,112 | 10,326 |
| A | 61,000/s | 1,052 | 2,919 |
| B | 63,400/s | 597 | 1,824 |

`bulrush-sim latency --scenario national --validators 90 --rate 65000 --duration 6s`, seeds 2 to 4, in virtual ms:

| design | round | p50 | p99 | most honest validators demoted |
| --- | --- | --- | --- | --- |
| payload in the proposal | 127, 139, 176 | 480, 535, 645 | 1,215, 1,010, 1,645 | 0, 0, 1 |
| A | 38, 40, 44 | 220, 230, 260 | 570, 635, 795 | 0, 1, 1 |
| A, and the three bad leaders withhold their shards of parts | 39, 40, 48 | 220, 240, 290 | 590, 825, 1,285 | 0, 0, 2 |
| B | 33, 35, 35 | 185, 205, 205 | 605, 765, 870 | 0, 0, 1 |
| B, with the same attack | 39, 48, 45 | 230, 310, 285 | 810, 1,440, 970 | 3, 7, 7 |
| B with receipts, on a later base | 33, 35, 35 | 185, 205, 200 | 690, 660, 695 | 0, 0, 0 |

A is sensitive to its slack. A long round makes a large part, which makes a long round three rounds later. With its build a round later, its p99 was 0.7 to 1.2 s, and once 2.9 s.
B's parts are a quarter of that size, and a failed leader or a changed ranking wastes none of them.

B's flaw is that a disseminator can give its part to the leader alone. Three such validators of 90 got up to seven honest ones demoted. Receipts close that:
they travel with the confirmations, and a part has a round to spare, so they cost no time. **Choice: B with receipts.**

With 4 validators of 4 cores each and 150,000/s offered for 8 s, alternately on one machine without IFMA, A ordered 90,000, 124,000 and 150,000/s, against 79,000, 114,000 and 108,000/s.

## Five validators to a core

`burst` on the testbed, one run each. Rows are comparable within a set of machines.

| set | design | round, ms | p50, ms | p99, ms |
| --- | --- | ---: | ---: | ---: |
| first | payload in the proposal | 209 | 876 | 2,282 |
| first | A, which still checked some signatures twice | 244 | 1,368 | 3,018 |
| second | the same, without early signature checks | 243 | 1,381 | 3,089 |
| second | the same, with the code of a proposal | 226 | 1,435 | 3,242 |
| second | B, which also checked some twice | 243 | 4,849 | 15,304 |
| third | payload in the proposal | 155 | 553 | 1,131 |
| third | A, with each signature checked once | 237 | 1,576 | 3,543 |

We expected a gain of up to 1.8 times here, since machines were 80% busy on average. But a round waits for the 235th validator, whose machine has no idle time to fill, and each transfer waits more rounds.
These builds also sent their parts by a timer, so they overstate the loss. We did not run the final build there.

A rate cannot separate the two cases, since both reach 20,000 to 25,000/s. So a validator streams only while its process waits for the core less than twice as long as it runs.
The simulator put the break-even of A at about 24,000/s with 200 validators (p50 260 ms without streaming, 265 ms with it, and twice the p99), hence the threshold of 2 MiB/s.

## What failed

- **A remainder voided the early check.** The joined payload had one verdict for all entries, so its signatures were checked twice. It now knows how many leading entries are valid.
- **Building by a timer,** at 40% of a round, caught only half of the bytes on the testbed. The builder now counts forwarders. A count of 75% was often never reached.
- **Unlimited parts and remainders.** After an era change or a timeout, a backlog in one proposal outlasted a timeout that fitted short rounds, and caused further timeouts.
  Without the limit on parts, A's p99 in the simulator was 1.6 to 2.6 s instead of 0.7 to 1.2 s.
- **A lead of one round** was no better than two: p50 305 against 265 ms at 24,000/s, and 460 against 295 ms at 65,000/s.
- **Ranking leaders a round earlier,** so that fewer of A's parts miss their turn, gained nothing beyond the noise.

A code that may miss 15% of the receivers, with repair by hash, saved 14% of the simulated CPU time per round at 24,000/s. About 1% of the parts are fetched under the hostile mix.

## Limits

- A forward that reaches its disseminator after the build waits four rounds.
- No parts are built across an era change, so its backlog takes some rounds to drain.
- A part is built on the loop, which delays that validator's own unit.
- Streaming over long distances was not measured. It adds two rounds there, and begins at the same rate.

## Settings of parts in 0.5.0

As of the commit "Record each change's gain in peak, and the new defaults".

| subject | rule |
| --- | --- |
| Streaming | A validator streams from recent payloads of 112 KiB and 2 MiB/s on, until they fall to 55% of that, unless it mostly waits for its core. |
| Disseminators | The first four leaders of a round each get a quarter of the forwards, two rounds ahead. Each broadcasts a part of up to half the recent payload size, with a code that may miss 15% of the receivers. |
| Citation | Validators check a part's signatures on arrival, and list its hash in a *receipt* to the leader. In the part's round or the next, a leader cites it if it is valid, and is its own or held by over half of the weight. |
| Repair | A missing part is requested after 0.12 `E`, and the whole payload after `E`. |
