# A recovered validator in standby mode reported an older balance

**Found by** an independent test of the fixes for standbys. It is a remainder of [this bug](standbys-lowered-the-read-barrier.md).

**Symptom.** A validator lost its home and was recovered at a site that had just been cut off. It marked the balance of height 40 as current, after it had reported that of height 44.

**Cause.** The dead connections of the lost process kept the new one in standby mode. That mode skipped the read barrier and used an observer's check, in which standbys count while they are in service.

**Fix.** A home that is new or has lost data waits for its barrier in either mode, and is `catching_up` until then.

**Test.** `TestRecoveredValidatorInStandbyModeKeepsItsReadBarrier`.

**Cost.** A new standby cannot be told from a recovered home. So at its first start it serves clients only after the other lease holders have responded with a quorum, or after two eras. It can take the lease meanwhile.
