# A restarted standby's address record hid its holder's

**Found by** an independent test of the fixes for standbys. It is a remainder of [this bug](standby-reached-only-standbys.md).

**Symptom.** Three validators had moved, and their first homes restarted as standbys at the registered addresses. A new home of the fourth neither took over nor failed over.

**Cause.** A restarted standby's record is later than its holder's. Peers stored no record from a standby's slot, so the holder never saw it and never replaced it.

**Fix.** Peers store that record too, and the exchange of records takes it to the holder.

**Test.** `TestPeersStoreTheRecordOfAStandby`. On real processes, the take-over takes about 4 s.

**Cost.** After a standby's start, its address is the latest of its key until the holder has replaced the record.
