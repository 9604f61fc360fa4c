# A paused validator accepted a change that another had refused

**Found by** an independent test of governance. With one of four validators paused, a removal timed out at an archive, and a validator refused it 7 s later. It applied when the paused one resumed.

**Cause.** The archive's message waited in the paused validator's socket. An observer limited the time of sending, but nothing limited the age at receipt.

**Fix.** From rules version 3 on, an observer's message has a deadline, 5 s after the submission by its clock or its last block's time, whichever is later. A validator ignores it afterwards.
That covers a delay on the observer's link. A height in place of the time would not do, since the paused validator's own height is as old.

A second test showed that the deadline alone left the case open for a validator that resumes within the 5 s. The first fix had hidden that, by lengthening its test's pause from 7 s to 9 s.
A validator now also ignores an observer's change unless it has entered rounds without a stall since the submission. The deadline gives that time, and a message without one counts as 5 s old, which covers pauses under rules version 2 too.

A submission at another node can still be pending, so this cause is [no longer reported as a refusal](temporary-cause-reported-as-a-refusal.md).

**Cost.** A new optional message kind. A validator whose clock is over 5 s ahead ignores observers' changes, and gets them from the other validators. In a stall, a submission at an observer has no effect, so the client must repeat it, as the command line does.

**Tests.** `TestPausedValidatorIgnoresAChangeThatHasWaitedInItsSocket` (pauses of 7 s and 9 s, under both rules versions), `TestValidatorTakesAnObserversChangeOnlyUntilItsDeadline` and `TestObserverWithASlowClockPassesAChangeOn`.
