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

**What remains.** The repeat, or all later requests, can go to paused peers too (`TestKnownIssuePausedPeersInterruptAFollowerOnANarrowLink`).
More repeats were not tried, because [duplicates filled the link](slow-links.md) before.
