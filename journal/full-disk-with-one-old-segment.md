# A lower cap did not free a full disk with one segment of version 1

**Found by** an independent tester of the block store (a model), on real processes.

**Symptom.** Each start after the upgrade failed with `no space left on device`.

**Cause.** `pruneSegmentStart` skipped a file without a marker, because it searched for the remaining frames after it had freed the first ones.

**Fix.** It writes the frames that it had read before. After a crash in between, the repair keeps those without a proof in an unproven file.

**Test.** `TestOpenOnAFullDiskPrunesTheStartOfASegmentOfVersion1`. A file system without holes still needs other free space (`TestKnownIssueFullDiskWithoutHolePunchingKeepsASegmentOfVersion1`).
