# A paused validator accepted a change that another had refused

**Found by** an independent test of governance. With one of four validators paused, a removal timed out at an archive, and a validator refused it 7 s later. It applied when the paused one resumed.

**Cause.** The archive's message waited in the paused validator's socket. An observer limited the time of sending, but nothing limited the age at receipt.

**Fix.** From rules version 3 on, an observer's message has a deadline, 5 s after the submission by its clock or its last block's time, whichever is later. A validator ignores it afterwards.
Detecting the pause at the receiver would not do, since TCP delays a message through a partition too. A height in place of the time would not either, since the paused validator's own height is as old.

**What remains.** A submission is in flight for those 5 s, and one to a validator's own API until that responds. A refusal at another node in that time does not cancel it. Under rules version 2, observers send no deadline, since 0.5.0 would ignore the message.

**Cost.** A new optional message kind. A validator whose clock is over 5 s ahead ignores observers' changes, and gets them from the other validators.

**Tests.** `TestPausedValidatorIgnoresAChangeThatHasWaitedInItsSocket`, which replaces the expected failure and submits at the observer instead of injecting its message, and `TestObserverWithASlowClockPassesAChangeOn`.
