# Stored blocks before a gap were reported as pruned

**Found by** four independent testers (models) of the history, storage, the API and the clients.

**Symptom.** `ReadBlocks` gave `out_of_range` for a page that began with stored blocks, so a reader that followed the hint skipped up to 255 of them.

**Cause.** The handler returned the error of a later height and discarded the blocks that it had read.

**Fix.** The page ends before that height, and the next request gets the error. The client made the same mistake when the page's last block
had no proof, and now shortens the page.

**Tests.** `TestPageOfBlocksEndsBeforeAGap`, `TestStreamYieldsTheProvenBlocksBeforeAGap`.
