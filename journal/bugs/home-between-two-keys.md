# A home between two keys was silent, and then could not resume a stall

**Found by** independent tests of governance and of the reports of similar systems.

**Symptom.** A standby without `next.key` became an observer at a rotation, with no notice, and ignored a later `next.key` until a restart. A holder that had observed before it got its next key was `needs_override` in a stall, although that key had never signed.

**Cause.** Only a change of the epoch looked for `next.key`. And only a start with the new key decided whether the home is that key's first one, from a log that an observer had replaced by then.

**Fix.** The first start with a retired key makes that decision, and the observer's log keeps it. It applies only to the validator's next key: the home of a key in between has the same claim, and two first homes can sign twice.
A home with a retired key reads `next.key` twice a second. While its validator has a key that it lacks, its status and an error in its log say so.

The decision now also drops an override that a home with missing units still had from `init`.

**Tests.** `TestHomeThatHasObservedResumesAStallWithItsNextKey`, `TestStandbyWithoutTheNextKeyReportsThatAndTakesItWithoutARestart`, `TestHomeThatHasObservedIsTheFirstHomeOfItsNextKeyUnlessItIsACopy` and `TestHomeThatMissedAKeyOfItsValidatorIsNoFirstHome`.

**A confirmed move.** Another independent test found that the first start as an observer used up a confirmation, so a late `next.key` needed a second one. The log now keeps its time until the home is a validator (`TestConfirmationAppliesToALateNextKey`).

**Limit.** A home that has observed under 0.5.0 has lost that record, and gets the lease as a standby does.
