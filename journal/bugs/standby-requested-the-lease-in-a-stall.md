# A standby requested the lease of a holder that was not silent

**Found by** the long simulator tests, after "Count the holder of the own key toward a standby's read barrier" had shifted one schedule. The rule was older.

**Symptom.** The weights are 7, 1 and 1, and the heavy holder is cut off while its standby starts. The standby requested the lease, and was then moved without a confirmation.
After the partition, a peer ordered that request. The lease named a home that no longer existed, so the chain stalled until an override.

**Cause.** A holder was silent after 2 s and 8 blocks without a new unit. The standby got the holder's last header first, and then 12 blocks that the holder had signed. The 2 s passed in the stall that followed.

**Fix.** The 2 s now end at a certificate, so the chain must still grow then. A key that every quorum needs is never silent, since it has signed each certificate. Only `--take-over` moves its lease to another home.

**Tests.** `TestSecondHomeNeverSignsBesideItsOriginal`, and the last two cases of `internal/signing/testdata/standby.txt`. Two transcripts expected a request after 8 blocks and a stall. Their blocks now follow the wait.

**Cost.** A failover can begin one block later.

**Limit.** A request stays valid after its process has stopped. If that home is lost and the chain needs its key, the [limit of a stalled chain](../../docs/threat-model.md#limits-of-copies) applies.
