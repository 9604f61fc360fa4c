# An archive that responded last hid deposits

- **Found by** an independent tester of the clients (a model).
- **Symptom.** Beside two honest archives, one that delayed its page by 1.7 s and listed only its last entry made a poller miss 8 of 16 deposits.
- **Cause.** Its page ended after the others, and a page with entries needed no confirmation up to its last entry.
- **Fix.** The client reads a range that only the longest page covers from the proved blocks. If it gets no block, the call fails, since the page is known not to be the last.
- **Cost.** The download of the blocks by which the leading archive is ahead. If one of two archives reports a false low height, that is the whole range.
- **Test.** `TestLongestHistoryPageCannotOmitItsFirstEntries`.
