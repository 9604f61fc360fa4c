# A proof file outlived its anchor

**Found by** an independent test of the [summaries](../decisions/epoch-summaries.md), before their release.

**How it showed.** A file that was written with the printed anchor verified with nothing after the next change and one trust period: the genesis lacked the transitions, its own anchor had expired, and the current one was too late.

**Cause.** The printed anchor had the summary hash, so plain use gave a file that starts at the anchor. `verify` refuses an expired anchor.

**Fix.** The printed anchor has three fields again, and its files verify from the genesis. An expired anchor verifies only a file that starts at its own epoch and matches its summary hash.

**A first fix was too broad.** It skipped the expiry check for any fourth field, even a wrong one, and also for files that start at the genesis or at an earlier anchor. A review found that in both verifiers, before the release.

**Cost.** For the exempt files, an expired anchor is only as strong as an old genesis: leaked keys of its epoch can sign one. An anchor of three fields has no exemption.

**Test.** `TestFileOfEitherKindOfAnchorVerifiesAfterTheTrustPeriod`. The shared `anchors.json` has each anchor both unexpired and expired, for `TestAnchorVectorsAreAcceptedAndRefused` and the TypeScript tests.
