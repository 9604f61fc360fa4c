# Standbys kept the holders of two sites apart

**Found by** an independent test of the core, with four validators at two sites and each standby at the other site.

**Symptom.** After a partition of 5 s had healed, no block became final again. `status` advised a rebuild.

**Cause.** During the partition each holder gave the slot of a remote key to the local standby. A node dialed only for an empty slot, so neither end of a pair of holders dialed again.
The simulator dials all pairs of machines, so it could not show this.

**Fix.** A validator keeps dialing a key while the process in its slot lacks the lease (`mesh/holder_search.go`). Two details were needed:

- The dial may reach the standby, whose arbiter would replace the working connection at each retry. So the dialer reads the other hello first, and ends the handshake unless that process would take the slot. The bytes are the same, so a peer of 0.5.0 needs no change.
- All processes of a key advertise their addresses, and the standby's is usually the latest. A node now remembers the address that the lease's home has stated, dials it first, and stores it while it reaches only a standby.

The same mistake was in the count of connected weight. A validator beside standbys believed that it reached a quorum, and used no relays for its units, queries and reads. A holder's new connection now also ends its standby's notice of abstention, and `status` names the holder as the first remedy.

**Tests.** `TestHoldersReconnectAlthoughStandbysHaveTheirSlots` and `TestValidatorBesideStandbysUsesRelays`. In the original case, finalization resumes 1.2 s after the heal.

**Cost.** While a standby or a recovered home has a slot without the lease, each peer dials the key at its usual backoff, which can cost a TLS handshake each time. Two holders of 0.5.0 still stay apart.
