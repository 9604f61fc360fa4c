# Validators on slow links

At 0f540a8, with 300 validators and rounds of 70 to 100 ms, validators behind 20 Mbit/s with 100 to 200 ms of delay each way and 2% loss stopped voting for 90 s or for good.
They needed 8 Mbit/s, so the link was not the cause. This entry follows [catch-up-subscription.md](catch-up-subscription.md). Figures are from single runs unless seeds are counted.

## Why they fell behind

Most stalls in the logs began two seconds after `recorded an equivocation`. A lost segment delays one connection by 200 ms, so the bundle with the evidence overtook the one with
the equivocator's last unit. The node recorded the evidence, refused that unit, and waited for a volunteer to collect endorsements from everybody.
The simulator had too little jitter to show that, until it got the testbed's link (`SlowLink`).

| 60 simulated validators, 3 slow, 4 late fork bombers, 60 s, 3 seeds | refused units | slow validators that left `voting` |
| --- | ---: | ---: |
| Before | 8 | 5 of 9 |
| Evidence is recorded when a unit lacks nothing else | 0 | 0 |
| Early proposals are also held | 0 | 0 |

We had expected the buffer of early proposals to be the cure. It adds nothing here, and matters only when a fetch takes many rounds: with one proposal 40 rounds late and
no fetched units, the node ends at height 37 of 83 without it and is current with it.

One refusal remained at 300 validators, and one in four seeds at 80. A response that was limited to old slots carried all of its sender's evidence. It now carries what its units mark.

A slow validator's units also went to leaders at most 3 rounds ahead, which had proposed by the time they arrived, so up to 70 rounds passed without one being cited.
The target now moves up to 31 rounds ahead. At 100 validators, the mean age of its latest cited unit, in whole tens of rounds, fell from 0.42 to 0.07.

## Why they did not return

The earlier fix that gave a joining peer 512 KiB pages did nothing at 300 validators: a page ended at 1,536 units, which is 5.5 rounds. It had been tested at 64.
A page now holds about 14 rounds, which still does not outrun the rounds over a round trip of 1 s. Several pages in flight were not built. Such a validator instead
resumes the broadcasts early and holds them, so that the gap has a fixed size.

| change, for a round trip of 1 s | result |
| --- | --- |
| Early resume for every validator | A link with 15% of spare capacity, which had voted before, no longer did. It is now limited to round trips from 150 ms on. |
| With the link probe below, 300 validators | None of 4 had a unit cited in 48 s. |
| A passed probe stays valid (40 validators with pages scaled to 14 rounds) | 5 of 8 voted after 20 s, one after 32 s, one after 55 s, one never. |
| A core that is not synchronized gets its held proposals; distant validators wait for an era's start (together) | 12 of 12 served after 11 to 17 s, and voted after 20 to 24 s. |
| The same at 300 validators | 4 of 4 served after 10.5 s without interruption, and voted after 22.5 s. |

## Links that carry only the blocks

An attempt to join fills such a link, so trial and error interrupts the service. The validator now requests padding from 16 peers, in sizes that double until one is late.

| 40 simulated validators, broadcasts of 2.6 Mbit/s | 2 Mbit/s, empty disk | 3 Mbit/s |
| --- | --- | --- |
| No probe | served for 6 and 20 of 152 s | voting after 31 s |
| Probe for 1.5 times the broadcasts | served without interruption from 55 and 70 s | one of two passed, and was then unavailable for 16 s |
| The same, minus the rate of the blocks | from 62 and 76 s | both passed, and failed twice |
| Probe for twice the broadcasts. Chosen. | from 60 and 75 s | observing from 33 and 36 s |

The price is in the last column: a link with little margin no longer votes. At 4 Mbit/s it observes too, and at 5 it votes. A link right at the threshold can pass and still lapse briefly.

With 48 real processes and 2.5 Mbit/s, one follower joined after a failed probe, apparently because 1.5 s without a certificate counted as a stopped chain. A follower now waits 4 s.
In the next run both followers served from 39 s on, with all evidence. They take it from the current era's blocks and request it for earlier bans.

Those single runs were too favorable. `TestValidatorOnANarrowLinkServesWithoutInterruptionAndHoldsAllEvidence` has 1 Mbit/s of blocks on a link of 1.5, and passed with its seed, 1.
With seeds 1 to 12 it failed ten times, before and after 31ba86f. At that commit:

| seeds | longest interruption after the follower first served |
| --- | --- |
| 1, 12 | none |
| 9, 4 | 0.1 and 0.5 s |
| 2, 5, 8 | 2.8, 3.4 and 5.1 s |
| 3, 11, 6 | 8.8, 9.0 and 9.1 s |
| 7 | 39.5 s |
| 10 | It did not serve until the link was upgraded. |

Seven runs have an interruption that begins 3 to 4 s after the second attacker starts, which is also 5 to 6 s after a pause of the chain ends.

## Catch-up filled its own link

The chain did not stall in those interruptions: from 89 s on, another validator finalized a block at least every 0.4 s. The follower's link was full.
Payloads are 1.0 Mbit/s, and about 1.2 with a pushed certificate for each block. Traces of the follower's catch-up messages showed three causes:

1. After the pause, blocks are up to 160 KB and a range up to 310 KB, which takes 1.7 s. Small ranges had lowered the timeout to 1 s, so the range was requested again, and its copy made the next ones time out.
2. A poll overtook a large push, so the source was replaced and its pushes in transit were discarded. In seed 2 one block of 163 KB arrived three times.
3. The window grew on a full link. Seed 7 granted 1 MB of credit at once, which is 5 s of its link, and discarded 1.5 MB of pushes in 9 s.

Now the timeout of a range has a minimum from the last full window, the former source's pushes are used within its credit, and the window does not grow while polls are delayed.

| seeds 1 to 12 | runs that fail | longest total interruption |
| --- | ---: | ---: |
| Before | 10 | 40.2 s |
| Each credit grant tells the source to skip proven blocks. Not kept. | 10 | 40.2 s |
| Minimum timeout alone | 9 | 40.2 s |
| Also no growth above a response time of two round trips plus 0.5 s | 7 | 5.5 s |
| Also the former source's pushes | 1 | 0.8 s |
| Also up to 1.5 s of waiting for a push before requesting its block. Not kept. | 4 | 4.7 s |
| Growth limited by the delay of polls instead of that of ranges. Chosen. | 1 | 0.7 s |

A limit on the response time of ranges would also stop growth where loss limits each connection and more parallel requests help. That case was not measured.
A minimum timeout from the last window, full or not, did little, because small responses lower it too.

| | before | after |
| --- | --- | --- |
| Seeds 1 to 36: runs that fail | 22 | 4 (seeds 5, 18, 29, 36) |
| Their interruptions, summed | 145 s | 3.9 s |
| First served at | 43 to 93 s; two not before the upgrade | 41 to 70 s |
| Seeds 1 to 12 with the upgrade at 300 s: total interruption per run | 19 to 112 s | 0 to 6.4 s, none in two runs |
| Their lag at 300 s, 12 s after the pause | 11 to 105 blocks | 6 to 31 blocks |
| Catch-up on 3 Mbit/s in `TestValidatorCatchesUpOnAnyLinkThatCarriesTheChain` | 34.7 s | 14.8 s |

The test now runs seeds 1 to 4. The remaining interruptions were not traced. Polls are sequential, so a queue of 2 s probably suffices to exceed the lag limit of 4 s.
The cost is that a peer that withholds a range delays a node on a slow link by up to 3 s instead of 1 s. None of this was run with real processes.

## What they cost the others

Little. In `fork-bomb`, fetch responses were 0.7% of the bytes. At 300 simulated validators, 25 s had 300 rounds with five slow validators and 300 without, and 310 without the bad leaders;
p99 was 740, 675 and 500 ms. Rounds had a floor of 75 ms there, which can hide a small cost. Restarting validators were not isolated.

## Many returning at once

51 returning validators executed their backlog in about 10 s, while the median latency was 1.1 s instead of 0.43. Old blocks now have a network-wide rate of 176 MiB/s.

| testbed; the builds differ in much else | all voting | p99 away | p99 returning | `outage`, last window |
| --- | ---: | ---: | ---: | ---: |
| Before | 64.5 s | 934 ms | 1,377 ms | 2,033 ms |
| 90a5f9c | 40.7 s | 759 ms | 1,225 ms | 1,807 ms |

The ratio rose from 1.47 to 1.61, against a target of 1.25. We had blamed the download, and during it p99 is now 0.6 to 0.8 s. Two peaks remain: the first 6 s, in which 51 processes
start and open 14,000 connections, and the 18 s in which they fetch the era's units and begin to vote. Pacing the handshakes, and joining only at an era's start, are untried.
