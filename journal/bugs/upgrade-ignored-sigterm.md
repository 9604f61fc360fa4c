# The verification of old block files ignored SIGTERM

**Found by** independent testers of upgrades and migrations (models): the process verified every file after the signal.

**Cause.** Only the replay checked the context. **Fix.** The verification checks it before each file. The next start repeats the verification from the beginning.

**Tests.** `TestCanceledUpgradeStopsBetweenTwoFiles`, `TestCanceledStartDoesNotFinishTheUpgrade`.

The scan and the merge of unproven and imported files had the same mistake (a tester's lead). Test: `TestCanceledMergeStopsBetweenTwoFiles`.
