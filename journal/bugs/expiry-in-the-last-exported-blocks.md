# A payment that expired within the last exported blocks was never settled

- **Found by** an independent test of exports, on real processes.
- **Symptom.** `resolve --seal` referred to the old chain, whose nodes never got that block as final. It happened in 1 of 8 random losses of a quorum at 80 ms.
- **Cause.** The seal began after the last exported block, and dropped the ranges that the unfinalized blocks had sealed.
- **Fix.** Each block in the seal has the keys of its own range, under its commit's seal root ([design](../decisions/end-of-an-exported-chain.md)).
- **Tests.** `TestSealOfAnExportHasTheExpiriesOfItsLastBlocks`, `TestLastSealCoversTheRangesOfItsBlocks`.
- **Cost.** 40 bytes per transfer that the last 256 blocks sealed. An export also reads the blocks of one more expiry window.
