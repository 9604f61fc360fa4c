# A second start forgot that the log was overwritten

**Found by** an independent tester of disk faults (a model), in the fix for [restored homes](restored-home-signs-twice.md).

**Symptom.** With `log.batches` zeroed, a validator abstained at its first start, and signed twice after the next. With random bytes it signed at once.

**Cause.** Opening the log wrote a new sync marker, and only a marker of zeros counted as overwritten.

**Fix.** The marker has a checksum of its own, and is not written to a file without batches. The first sync records the finding.

**Test.** `TestZeroedBatchFileIsNotTrusted`.

The same tester found that a moved `identity` file lacks its [reserved blocks](chown-counts-as-a-copy.md). The next start now creates it again (`TestMovedHomeGetsANewIdentityFile`).
