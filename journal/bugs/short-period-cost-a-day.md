# A short period of a busy account cost its whole day

**Found by** independent tests of the limits and of the clients.

**Symptom.** An account with over 400,000 entries in a day had no statement of any period of that day, and no balance file. A history of one block took 36 to 48 s and 1 GB.

**Cause.** Completeness is proved by the entry counts of two states, and an archive's states were a day apart.

**Fix.** An archive [samples](../decisions/state-samples.md) each account's state once per 512 of its entries, and the clients prefer those states. A response with distant states waits up to 2 s for other archives. The Go client splits a long range into segments of about 16,000 entries.

**Tests.** `TestStatesOfABusyAccountAreOneSampleIntervalApart`, `TestBusyAccountHasAStatementAndABalanceFileOfAShortPeriod`, `TestHistoryOfOneBlockDownloadsTheEntriesBetweenTwoSamples` and `TestHistoryHoldsOneSegmentOfALongRange`.
The second and third replace two expected-failure tests, whose fake archive had no state that could have served them.

**Cost.** Disk and CPU on archives, which the decision lists. An upgraded archive executes its chain once more.
