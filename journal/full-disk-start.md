# After a full disk, a lower cap did not help

**Found by** independent testers of storage and of the operator's tools (models).

**Symptom.** Every start failed with `no space left on device`.

**Cause.** The store pruned only after a successful write.

**Fix.** It prunes before its first write. That alone did not suffice on a disk of 40 MiB, whose only sealed segment reached above the oldest snapshot.
If the store is still over its cap and a trial write fails, it therefore prunes up to the ledger's durable height. The blocks above that are never deleted,
so a disk that holds nothing else still needs more space.

**Tests.** `TestOpenPrunesToALowerCapWithoutAnAppend`, `TestOpenOnAFullDiskPrunesASegmentAboveTheOldestSnapshot`.
