# A payload was taken for a frame of the block store

**Found by** an independent tester who followed leads from the code (a model), on real processes.

**Symptom.** A leader put a complete block frame with an unsigned transfer into its payload. After a torn write of that block, an honest node
adopted the inner frame, reported the transfer as final and exported the forged balances. Three valid transfers could likewise embed a certificate.

**Cause.** The search for intact frames after damage trusted a CRC and hashes, which the author of a payload can compute. The same mistake was in
the index scan of a sealed segment: it followed size fields without checksums, so a damaged size could lead it to an embedded block.

**Fix.** Segments of version 2 have a secret marker before each frame, and both scans require it. In a file without a marker (version 1, or a destroyed first sector),
a frame after the damage is kept only if a verified certificate, the ledger's commit or the next segment proves it through the hash chain. A commit does not cover
the stored outcomes, so those are checked too, unless the frame's position excludes that it is a copy. The first index scan of such a file reads every checksum.
An active segment of version 1 is sealed at the first start. No rule of validity, finality or signing changed.

An earlier release may have adopted such frames already. So a start checks the signatures of the blocks above the latest certificate, fails if a certificate
contradicts a stored block, and takes a certificate that does not decode for damage (`TestFramesThatAnEarlierReleaseAdoptedAreNotTrusted`). That was [not enough](adopted-block-after-an-upgrade.md).

The other readers were checked. The write-ahead log has a secret salt in each batch header. The ledger, the indexes and the files `checkpoint` and `certificate`
are read only at computed offsets. `export` uses the same block store code.

**Rejected.** A salted CRC has 32 bits, and one payload holds thousands of guesses. Proofs alone would lose the uncertified blocks after each damage.

**Tests.** `TestFramesInAPayloadAreNeverAdopted`, `TestDamagedSizeDoesNotIndexAFrameInAPayload`, `FuzzDamagedSegment`, `TestSegmentOfVersion1OpensWhole`.
The salt changes the random choices of `memfs`, which showed that the test application, unlike the ledger, did not sync its directory at a start. It does now.

**Cost.** 17 bytes per frame. Each segment of version 1 is read whole once per process, when it is first used. Blocks between two damaged ranges of
a file without a marker are lost if no certificate lies between them. Earlier releases refuse the new segments.
