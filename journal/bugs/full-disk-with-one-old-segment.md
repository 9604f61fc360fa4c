# A lower cap did not free a full disk with one segment of version 1

**Found by** an independent tester of the block store (a model), on real processes.

**Symptom.** Each start after the upgrade failed with `no space left on device`.

**Cause.** `pruneSegmentStart` skipped a file without a marker, because it searched for the remaining frames after it had freed the first ones.

**Fix.** It writes the frames that it had read before. After a crash in between, the repair keeps those without a proof in an unproven file.

**Test.** `TestOpenOnAFullDiskPrunesTheStartOfASegmentOfVersion1`.

## Without hole punching

**Symptom.** With `fallocate` failing, each start on a full disk still failed, for segments of both versions.

**Fix.** The start moves the kept frames to the beginning of the file and truncates it. A step overwrites only deleted or moved bytes, and the file's name records the progress.
Holding the frames in memory across a truncation was rejected, because a crash would lose final blocks.

**Test.** `TestLowerCapFreesAFullDiskWithoutHolePunchingDespiteCrashes`. On real processes with `fallocate` failing, five starts failed before the fix, and the first succeeded after it.

**Limit.** It frees nothing if damage precedes the kept blocks, or if they are over 64 times the size of the deleted ones.

## With a hole that is too small

An independent tester of storage (a model) saw each start fail on tmpfs when most of the segment was above the ledger: after the hole, the kept frames needed space for a second copy.
The start now moves them within the file unless the hole exceeds them. The hole stays for the other cases, because a full copy-on-write file system cannot overwrite.
Test: `TestLowerCapFreesAFullDiskIfTheKeptBlocksExceedTheHole`.
