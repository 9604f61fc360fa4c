# An interrupted upgrade hid reported blocks

**Found by** an independent tester of storage and signing (a model), on real processes. [An earlier fix](adopted-block-with-later-frames.md#valid-signatures) caused it.

**Symptom.** An archive of the first version reported height 221, and 194 after a SIGTERM in its first start. Without any fault, a home whose active segment had one block lost all uncertified ones.
Healthy validators counted the same as a damaged block file.

**Cause.** Only an active segment with two blocks anchored the uncertified ones, and the start sealed that segment long before it had finished.

**Fix.** `version1-verifying` records the anchor before the segment is sealed. The first version had no repair, so all its blocks are anchored if its log is unconverted, it has an active segment,
and the second version has not created the file `certificate`. A missing anchor no longer counts as damage. No rule of validity, finality or signing changed.

**Test.** `TestInterruptedUpgradeKeepsTheAppendedBlocksWithoutACertificate`. The tester's script passes in its three modes.

**Rejected.** The log's final height is no anchor: a validator logs it before the torn write of that block. The size of the previous segment is none either, since the torn block can be the first of a new one.

**Limit.** A home of the second version with one active block relies on its `certificate`, which a power loss can take. And a first start of the second version that adopts and copies a block,
and is killed before it creates that file, leaves a home that looks like one of the first.
