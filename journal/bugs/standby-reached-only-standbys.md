# A standby that reached only standbys did not take over

**Found by** an independent test of the fixes for standbys. 0.5.0 has it too.

**Symptom.** Three validators had moved, and their first homes remained as standbys at the registered addresses. A new home of the fourth got no lease for over 35 s with `--take-over`. Take-overs among four such pairs sometimes took over 80 s.

**Causes and fixes.**

| cause | fix |
| --- | --- |
| A holder and its standby kept replacing each other's address record, and each offered its own. | Only a process with the lease or an override replaces a later record. A standby passes on the holder's. |
| The search for a holder preferred its former address, where the standby ran. | It then prefers the latest record, and a new address resets its backoff. |
| Other standbys gave the process a validator's connection, so it left standby mode and waited for units that nobody sent. | Lease holders decide the mode. Standbys only break a tie. |
| Standbys counted as recipients of a lease request, so no holder was asked to forward it. | Holders come first, and forward it if any is missing. |

**Tests.** `TestOnlyTheLeaseHolderReplacesALaterRecordOfItsKey`, `TestHolderSearchPrefersAnotherAddressThanTheStandbys` and `TestStandbyBesideOtherStandbysFollowsTheChain`. On real processes, the take-over takes 4.3 s.

**Cost.** A new home whose clock is behind its predecessor's start publishes its address only once it has the lease. A standby of 0.5.0 still replaces its holder's record.
