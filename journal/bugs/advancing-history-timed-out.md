# `history` timed out although its pages advanced

- **Found by** an independent tester of the clients (a model). A regression of [an earlier fix](late-archive-hid-deposits.md).
- **Symptom.** If one of two archives reported height 1, `history` failed on a chain with 1,000,000 unrelated transfers.
- **Cause.** The client reads that range from the blocks, and all pages up to the next entry shared one `--timeout`.
- **Fix.** A page that continues at a later height restarts the timeout. An empty last page does not, so a distant `--to` still fails.
- **Cost.** An archive that serves short pages can prolong the command by one timeout per block.
- **Test.** `TestAdvancingHistoryPageRestartsTheTimeout`.
