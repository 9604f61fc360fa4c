# A confirmation after a rotation was discarded

**Found by** an independent test of the fixes for standbys. It was a regression of [this fix](copy-became-the-first-home-of-a-rotated-key.md).

**Symptom.** A key was rotated while its node was stopped, and the chain stalled. `confirm-moved-home` succeeded, but the node started as `needs_override`.

**Cause.** The confirmation was an override for the log's era, which precedes the old key's last one. The conversion to the new key drops such an override, because the lease may have moved since.

**Fix.** The log keeps the time of the confirmation until a process of the home holds a lease. A confirmation that is later than the epoch's last block gives the home the new key's wildcard.
Keeping every override would be unsafe: one from before a failover says nothing about the new key, whose first home is the standby. The stopped home has no other record of the order of the two events.

**Test.** `TestOnlyAConfirmationAfterARotationAppliesToTheNewKey`.

**Cost.** Two log records have an optional field of 8 bytes. With a clock that is behind, a confirmation just after the rotation must be repeated. With one that is ahead, a confirmation that precedes the rotation by less than that error counts.
