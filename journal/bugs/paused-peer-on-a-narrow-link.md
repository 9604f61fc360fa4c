# One paused peer interrupted the service of a validator on a narrow link

**Found by** `TestValidatorOnANarrowLinkServesWithoutInterruptionAndHoldsAllEvidence`, with seed 26 at 176dfab and seed 12 at f287f1f. It was first taken for a chance of the schedule.

**Symptom.** A validator that follows certified blocks reports `catching_up` for about a second.

**Cause.** In both traces a probe had delayed the blocks by over a second, and the next range went to a peer that was paused for 2 s.
A range has a timeout of 3 s on a [narrow link](../decisions/narrow-links.md), so the link stayed idle until the lag exceeded 4 s.

**Fix.** At a lag of 2 s, the request for the next block also goes to a peer whose later poll had no delay, once it is older than 1 s and than a typical range. The first request keeps its timeout.
A shorter timeout was not tried, because [its duplicates filled the link](../decisions/slow-links.md).

**Tests.** `TestWithheldRangeOnANarrowLinkIsRepeatedBeforeItsTimeout`. Both seeds pass with the fix at their commits.

**Cost.** At most one duplicate per range. A real link that drops packets delays no poll, so a range that is merely slow can be duplicated there.

**Failed attempt: several duplicates.** Three successive paused peers still interrupted the service. Repeating the range whenever a prompt poll has overtaken all its attempts
left interruptions of 0.3 to 1.1 s in 3 of the 8 seeds that reached three pauses. It would also duplicate a slow range without a bound on a link that drops packets, so it was not kept.

## Several paused peers

On a narrow link, each range now follows a request with a small response on the same connection. If a later poll overtakes that response by 300 ms, the peer is paused and not merely slow.
The range then passes to another peer with a new timeout, and polls avoid the paused one. A slow range is never duplicated that way.

| `TestPausedPeersDoNotInterruptAFollowerOnANarrowLink` | seeds with an interruption | longest |
| --- | --- | --- |
| Before | 14 of 16 | 6.8 s |
| A repetition beside the first request, whose timeout still fired | 2 of 16 | 5.4 s |
| The request passes on | 2 of 24 | 1.1 s |

**Cost.** One small request and response per range. A late response of the paused peer is discarded.

**Limit.** Each paused peer still costs about half a second, and a probe can have taken 2 of the 4 s. No timeout can serve every number of peers that pause just as they are asked.
`TestLongKnownIssuePausedPeersInterruptAFollowerOnANarrowLink` runs the two seeds.
