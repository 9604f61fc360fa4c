# Two more interruptions on a narrow link

**Found by** a developer (a model), with more seeds of `TestValidatorOnANarrowLinkServesWithoutInterruptionAndHoldsAllEvidence`. Seeds 117 and 143 failed at 1.5 Mbit/s at dbfd68c.
Later commits changed the schedule but neither cause: about 185 seeds passed at 313a77b.

**Symptom.** A validator that follows certified blocks reports `catching_up`. Its state really is over 4 s old.

| seed | cause | fix | test |
| --- | --- | --- | --- |
| 117 | Every poll had waited behind blocks, so the round trip seemed to be 149 ms instead of under 50. That extended a probe's deadline. It passed, and the next probe filled the link for 2 s. | A follower also measures the round trip by the responses to its probes. | `TestProbeCorrectsTheRoundTripOfQueuedPolls` |
| 143 | A range went to a paused peer. Its [early repeat](paused-peer-on-a-narrow-link.md) needed a later poll without delay, but one went to the same peer and the next waited behind forwarded entries. | A later range without delay counts too. The repeat leaves 0.7 s earlier. | `TestWithheldRangeIsRepeatedAfterAPromptLaterRange` |

Both tests fail without the fixes. At dbfd68c, each seed's trace reaches the same probe or range with its fix, and passes. Neither case was reproduced on real processes.

**Cost.** A link that passed a probe only through that error now fails it. A range is still duplicated at most once before its timeout.
In 11 paired returns of real validators at 900 or 1,400 kbit/s, on a busy machine, the one with the fixes voted later 7 times and earlier twice. That does not settle whether they slow a return.

The repeat, or all later requests, could go to paused peers too. That was [fixed later](paused-peer-on-a-narrow-link.md#several-paused-peers).

## Three further causes

With rules version 2, seeds 1 to 100 at both rates failed in 5 of 200 runs at f39c7e6. The signing lease had no part in the four that were traced.

| seeds | cause | fix | test |
| --- | --- | --- | --- |
| 39, 49 | The first window's median was measured while the queue grew, so the timeout of a range was 1.4 s behind a queue of 2 s. Retries of up to 1.5 MB took 7 s of a link that has a third to spare, and service started 20 s late. | While the smallest window is full, the latest response time also raises the timeout. | `TestRangesDoNotTimeOutInTheQueueOfASlowLink` |
| 41 | The round trip seemed to be 238 ms instead of 47, as in seed 117, but before the validator followed the stream. A link with 0.76 times the required rate passed its probe. | Every validator measures the round trip by its probes. | `TestProbeCorrectsTheRoundTripOfQueuedPolls` |
| 25 | Each late response postponed the next poll, so none left for 1.45 s. That gap counted as lag, beside a real one of 2.8 s. | On a narrow link the interval counts from the time at which the poll was sent. | `TestQueuedPollDoesNotPostponeTheNextOnANarrowLink` |

With all three, none of the 200 runs fails; they were not measured separately. Service starts at 38 to 48 s at 1.65 Mbit/s (the limit is 60), and at 46 to 62 s at 1.5 (the limit is 85).
The lag stays at least 0.55 s under its limit. Nothing was run on real processes.

**Cost.** While the smallest window is full, one slow peer can raise the timeout of a range up to 3 s, until later responses lower it. Blocks of 30 KB at 1 Mbit/s or less still cause some retries at the start.
