# A former holder kept its key's connections from a confirmed home

**Found by** an independent test of the fixes for standbys. 0.5.0 has it too.

**Symptom.** A key's first process continued as a standby after a failover. In a stall, its successor's home was moved and confirmed, but got no connection, and the chain stayed stopped.

**Cause.** A process announced its home's override for its whole life, so it had the same rank as the confirmed home.

**Fix.** It announces an override only while its home owns the lease.

**Test.** `TestFormerHolderYieldsToAConfirmedHome`.

**Cost.** Such a process reconnects once when it learns that the lease has moved.
