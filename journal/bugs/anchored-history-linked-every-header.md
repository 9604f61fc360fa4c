# With an anchor's summary hash, a history downloaded every header

**Found by** an independent test of the archives.

**Symptom.** After keys had retired, a history or statement from the chain's start took 9 MB of headers for one payment at height 21 of 21,948, instead of 15 KB.

**Cause.** A client that [starts at its anchor](../decisions/epoch-summaries.md) knows no retired keys, so every height seems to be above the link boundary. The read decided that before it fetched the earlier epochs, and then linked each old entry.

**Fix.** It fetches the epoch of its first height before that decision.

**Test.** `TestHistoryFromBeforeTheAnchorLinksNoDistantEntry`.

**Cost.** A range that starts before the anchor downloads the earlier transitions, even if it has no entry there.
