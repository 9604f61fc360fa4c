# A proof file outlived its anchor

**Found by** an independent test of the [summaries](../decisions/epoch-summaries.md), before their release.

**How it showed.** A file that was written with the printed anchor verified with nothing after the next change and one trust period: the genesis lacked the transitions, its own anchor had expired, and the current one was too late.

**Cause.** The printed anchor had the summary hash, so plain use gave a file that starts at the anchor. `verify` refuses an expired anchor.

**Fix.** The printed anchor has three fields again, and its files verify from the genesis. An anchor with a summary hash verifies files at any age. That is as strong as an old genesis, and the verifier chooses it, not the file.

**Test.** `TestFileOfEitherKindOfAnchorVerifiesAfterTheTrustPeriod`.
