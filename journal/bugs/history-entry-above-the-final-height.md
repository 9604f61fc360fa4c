# A JSON poller credited deposits twice

- **Found by** an independent tester of the clients (a model).
- **Symptom.** At an archive with a threshold of 50%, during a validator's restart, a last history page had `final_height` 336 and an entry at height 340. The next poll returned it again.
- **Cause.** The height was read before the page, which can wait 3 s for the threshold.
- **Fix.** The height of a last page is at least that of its last entry. Such a page has every entry of that block.
- **Cost.** None.
- **Test.** `TestLastHistoryPageHasNoEntryAboveItsFinalHeight`.
