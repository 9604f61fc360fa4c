# Validators on narrow links did not vote, or kept returning to `catching_up`

The simulator showed it first ([slow-links.md](slow-links.md)), where the test had been limited to four passing seeds. An independent tester of client histories (a model) showed it on real processes:
8 and 9 returns to `catching_up` in 150 s at 2 Mbit/s, and no vote on a link with 1.4 times the live traffic.

| cause | fix |
| --- | --- |
| Beside the broadcasts, catch-up fetched every block that the core was fetching too, and the core repeated each payload request every 100 ms into a queue of a second. That was a livelock. | That mode only polls, and payload requests get the timeout of a page. |
| Late responses to repeated polls were dropped, and a poll was dated from its first attempt. | Each response counts, with its own time. |
| Subscriptions started, or got credit, behind a queue, so blocks arrived twice. | Neither happens on a full link. |
| Service started and ended at the same lag, and a slow download could join without a probe. | Service starts at 1.5 s and ends at 4 s. The download's peak rate decides on the probe. |
| A series of probes queued for up to 3 s, which was the remaining interruption. | A follower waits for its blocks between two probes. It sends the largest only if the one before had the same margin in proportion, and joins only at a lag under 1 s. |
| The probe always required twice the broadcasts, and the blocks beside it counted against the link. | Those blocks count for it. After six failures 1.5 times suffices, and each postponed join doubles that count. |
| A probe that ended while an era's last blocks were missing was never checked against its deadline. | Late responses do not count. |
| A real link drops packets instead of delaying polls, which the simulator does not model. The source fell behind unnoticed and its blocks arrived twice, so real processes still had 7 returns. | After a failed probe on a slow link the validator only polls, with a range timeout of 3 s (`TestValidatorWhoseLinkFailedItsProbeOnlyPolls`). Three runs then had no return. |

| runs of `TestValidatorOnANarrowLinkServesWithoutInterruptionAndHoldsAllEvidence` that fail | |
| --- | --- |
| Before | 8 of 36 |
| The first four fixes | 2 and 3 of 72 |
| Every validator waits between probes, with a credit for all other bytes. Not kept: service started 30 s later, and links that were too narrow passed. | 34 of 72 |
| The first six fixes | 1 of 200 |
| All fixes | 0 of 200 |

The test runs its first values (1.65 Mbit/s, upgrade at 75 s) again, beside the eased ones. `TestLongValidatorReturnsOverASlowLink` covers real processes.
On a real link with 1.4 times the live traffic, the validator now serves after about 22 s and votes after about 92 s.

The cost: a validator that only polls gets blocks up to 0.4 s later. A link with 1.55 to 1.75 times the broadcasts now observes for over a minute before it votes. A link just at the lower threshold can join and fall behind, at intervals that double up to about 50 minutes.

## Two tests that had been loosened

`TestWindowFollowsTheCapacityOfTheLink` again requires three quarters of the bandwidth-delay product. A draining window was halved once more than necessary, and now shrinks by quarters.

`TestValidatorJoinsALargeEraOverALongRoundTrip` required 1,500 blocks, so that the network signs more than a page of units per round trip. It had 1,344 in the commit that added it,
because even a fault-free round of that scenario takes 42 ms. The test now also runs with faster links between the other validators, and requires 1,500 there.

## A distant validator and its lease

`TestValidatorReturnsOverARoundTripOfOneSecond` passed only by its seed: 2 of 24 seeds failed, and 6 of 16 on an earlier commit. The validator joined at the start of an era and requested its lease,
which ended that era. It learned of the next one too late to join, probed its link again, and so missed a further era.

| change | seconds from the return until it votes, 16 seeds |
| --- | --- |
| A link that has passed is not probed again | 21, and 29 in two seeds |
| and the request precedes the join, so that the early end is the era start that it waits for | 19 to 21 |

## A validator that is a quorum alone

The same tester saw its peers reach under half of its height, behind an uplink of 3 Mbit/s at 3,000 transfers/s. The wait for confirmations is every other leader's backpressure, and this one had none.
Waiting for votes would let any minority slow the chain, and slower rounds only enlarge the blocks. It now proposes empty blocks while the connections to all subscribed validators have a backlog,
and at most 32 KiB for 3 s afterwards. Without that second limit, the first block took all waiting entries and the peers still fell behind.

`TestValidatorThatIsAQuorumAloneDoesNotOutrunItsPeers` fails without the fix. On real processes the peers now vote, 15 blocks behind. No rule of validity, finality or signing changes.
The cost: that network orders only what its uplink delivers, about 1,000 transfers/s. If all other validators stop reading, it orders 32 KiB every 3 s until their connections close.

## Not fixed

At 1.4 times the live traffic a validator votes after 90 s at the earliest (`TestKnownIssueProbeBackoffDelaysVotingOnANarrowLink`). With 0.4 of the traffic to spare, 10 s of missed blocks take about 25 s.
The first six probes require twice the broadcasts and must fail, and their backoffs add 1 + 2 + 4 + 8 + 16 + 30 = 61 s. The next era starts up to 8 s later. In one run the join then failed.
Lowering the requirement after four probes was tried and not kept. On real processes the validator spent 66 s instead of 30 s in `catching_up` and returned to it three times, and the narrow-link test failed.

At 1.05 times the live traffic the cause is the bandwidth, not the probes (`TestKnownIssueValidatorOnASaturatedLinkStaysBehind`, and `slow-link` of `historycheck`).
Missed blocks get only the link's spare rate, so 10 s of them take 200 s at 0.05, or less if fetching is cheaper than following the broadcasts. No fix was tried: the link has an eighth of the documented minimum.

A restarted validator needed direct links to a quorum. That was [fixed later](../bugs/relayed-start-up.md).

## Failed attempt: a shorter backoff of the first probes

With at most 2 s between the first six probes, the simulated validator voted after 53 to 64 s instead of 99 to 108 s. In the narrow-link test, 7 of 10 runs then failed:
six because the validator had joined before the link was widened, and one because it left service after it had served. The earlier join trades service to clients for votes, so the change was not kept.

A second attempt also began the doubling again at the first probe with the lower requirement. Without faults, validators on links of 1.5 to 1.8 Mbit/s had voted after 89 to 115 s, and with the shorter backoff alone most did after 38 to 68 s.
But the narrow-link test, changed to allow a vote, then left service in 3 of 32 runs, and paused peers interrupted 9 of 16 instead of 2 of 24, because each probe takes much of the allowed lag. It was not kept either.

## Faster rounds outgrew a link of 20 Mbit/s

At 23 rounds a second, two copies of each proposal are 11.5 Mbit/s, so the probe required 23. In 5 of 12 runs on fast machines, a validator of the testbed's slow group fell behind once and never voted again.
Those that did not fall behind kept voting on the same link.

| cause | fix |
| --- | --- |
| The second copy of a proposal is half of the traffic, and only guards against a withholding relay. | After a failed probe, the validator subscribes to one copy for 10 minutes, and probes for that. It fetches what it misses. Near a bare quorum, relays send every copy. |
| A validator that lagged by under 4 s kept its subscription while it caught up, so it probed beside the broadcasts. | A failed probe pauses them. |
| Probes that failed in a burst left a pause of up to 30 s after it. | The pause ends when the required rate has fallen to 60%. |
| The estimate assumed the full code for large proposals. | It uses [the leader's code](shard-repair.md). |
| With a jitter of 100 ms, it requested shards that were in transit: 443 in 247 simulated rounds. | The wait is at least three times the median shard's usual lag: 30 requests. |

In `TestValidatorReturnsOverALinkWithoutSpaceForTwiceTheBroadcasts`, it votes 14 to 17 s after its restart in three seeds, and before it did not in 40 s. With 64 validators the times were the same.
A lower factor for the probe was not tried again, since it had [interrupted the service](#not-fixed). Whole proposals that a leader sends directly have no second copy, so that issue remains in small networks.

On the testbed, two runs of `burst` and two of `fork-bomb` then had a clean checker, at 17 and 20 blocks a second. Of the 20 slow validators, 14 failed a probe, and each of those voted again.
They still fall behind at times, for up to 61 s of a run in all, and cannot vote during the burst, whose broadcasts nearly fill their links.
