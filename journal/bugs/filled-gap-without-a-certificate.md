# An archive could not prove the blocks that it had fetched from another archive

**Found by** `TestArchiveFillsItsGapFromAnotherArchive`, which failed in about a third of its runs.

**Symptom.** An archive that had lost all its blocks and reached no validator filled its gap, but `history` failed with "no certificate of threshold 33%".

**Cause.** A page of `ReadRecords` carries only its lowest certificate. The blocks above it relied on a certificate above the gap, and this archive had none.

**Fix.** If the store has no certificate above the first page of a batch, `FillGap` requests and verifies that page's higher certificates.

**Test.** `TestArchiveFillsItsGapFromAnotherArchive`, unchanged.

**Cost.** One more request for each such certificate. Blocks above the source's highest certificate in the gap still have no proof until a validator is reachable.
