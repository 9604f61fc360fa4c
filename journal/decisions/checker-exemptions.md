# The testbed's checker excused too much

**Found by** a review of the tests against two independent checkers, all by models. Runs passed here on builds that failed there.

| it excused | now |
| --- | --- |
| Any number of rounds after an outage of a quorum | 10 rounds. Stopped nodes respond to no poll, so the count omits rounds that made later blocks. |
| A validator that never voted, after any partition or own outage | It votes in the second half of the run. |
| A node that never returned, before any later fault | Only faults that stop it or take its quorum, and only until it has had a quorum for a minute in total. |
| A node with an unreachable threshold | Only its height. |
| No vote after a lost disk | Only until the end of the era after next. |
| No vote below 16 Mbit/s | Only below 2.5 times the run's median traffic as well. |
| `observing` without a quorum | Nothing. |
| Any lower height after a lost disk | Only in a response that is marked as stale, or the status of a node that does not serve or has a threshold above 33%. |
| An abandoned transfer in the order; `stale_nonce` for a replay | Nothing. |

It also saw only the status of a node, and signed each transfer with its own nonce. The monitor now probes `ReadBlocks` at four thresholds, `GetAccount`,
`LookupTransfer`, `GetProof`, `Submit` and `ListAccountTransfers`, and one client sends equal payments from new wallets.
The first run found [a retraction](../bugs/lost-threshold-after-a-restart.md). The new rules on reads and payments compare the order of responses, not their delays.

**Not checked.** `unavailable`, and `unknown` for a resend, pass. The probes omit `GetCommitChain`, `ReadRecords` and the command line.

**Tests.** `TestCheckerExcusesOnlyWhatTheScheduleCauses`, `TestProbeRecordsEachCallThatDeniesAServedTransfer`.
