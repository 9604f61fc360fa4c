# After a full disk, a lower cap did not help

**Found by** independent testers of storage and of the operator's tools (models).

**Symptom.** Every start failed with `no space left on device`.

**Cause.** The store pruned only after a successful write.

**Fix.** It prunes before its first write. That alone did not suffice on a disk of 40 MiB, whose only sealed segment reached above the oldest snapshot.
If the store is still over its cap and a trial write fails, it therefore prunes up to the ledger's durable height. That failed too when the segment reached above that height, so it then frees the start
of the segment with `fallocate` and repairs the rest as a damaged file. That last step needs Linux and a segment of version 2. The blocks above the ledger are never deleted.

**Tests.** `TestOpenPrunesToALowerCapWithoutAnAppend`, `TestOpenOnAFullDiskPrunesASegmentAboveTheOldestSnapshot`, `TestOpenOnAFullDiskPrunesTheStartOfTheOnlySegment`.

**A slightly lower cap still freed nothing**, as a later tester found: the indexes and the log counted as 0 before they were open. The start now measures their files. The indexes count in
proportion to the kept blocks, or a much lower cap would delete all history. Test: `TestOpenCountsUnopenedIndexesInProportionToTheBlocks`.

**Cost.** A start on a full disk deletes blocks that peers could otherwise have fetched.

**A disk that a flush had filled did not count as full.** With 10,000 transfers a second on 72 MiB, a start removed the unfinished flush, and its trial write of one small segment fitted in that space. The same flush then failed again.
The trial now has the size of the ledger, up to 32 MiB. The stored outcomes also kept 14 MB above their lowered limit, which a start now applies. Disks of 32, 40, 56 and 100 MiB had recovered without that.
Tests: `TestOpenPrunesIfTheDiskLacksTheSpaceForTheNextState`, `TestOpenDeletesTheFilesBeyondALowerLimit`.
