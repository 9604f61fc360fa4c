# A node with an old disk said that the order ended early

**Found by** a black-box fault test that a model wrote. A node that was restored from a backup gave `final_height` 265 after 413.

**Cause.** `ReadBlocks` served stored blocks before the node had caught up, and every response stated a final height.

**Fix.** The replica tracks whether its heights can be below those that it has reported (`Continuity`). A lost or rolled-back log sets a durable flag, which
catching up clears; missing blocks count too. Such a node fails `ReadBlocks` unless the request has `omit_final_height`, as those of the Go client do.
An archive that reaches no validator omits the height by itself, so that it stays readable after its network has ended. For up to 2 s after a start,
`ReadBlocks` waits for the peers' responses, which can prove a rollback.

Random runs with restores then showed two more cases. A node that had caught up at 33% gave lower heights at 50% and 66%; those thresholds now stay `unavailable`
until they reach the height at which it caught up. And no peer can prove the rollback of an observer, so its log records the identity of a file.

A tester of the fix (a model) found that neither `rsync` onto an observer
nor the copy of a cleanly stopped validator was noticed. Both now compare the identity of the batch file too.

**Tests.** `TestFinalHeightIsWithheldWhileTheDiskMayBeOld`, `TestReadBlocksGivesNoFinalHeightAfterALossOfData`,
`TestValidatorWithdrawsItsFinalHeightOnceARollbackIsProven`, `TestArchiveWithoutALogReportsItsStoredCertificates`,
`TestHigherThresholdIsWithheldUntilItIsRegainedAfterALossOfData`, `TestObserverWithACopiedLogWithholdsItsFinalHeight`.

**Cost.** A new observer cannot be told from a wiped one, so during its first catch-up a plain JSON reader needs `omit_final_height` too.

## What no node can do

Take an exact image of a disk at height 265. In one execution the node stops there. In the other it reports 413 and is reset to the image.
Started at the same time and without peers, it has the same inputs in both, and so gives the same response:

| response | breaks |
| --- | --- |
| 265 | the second execution, with a lower height |
| less, such as 0 | both |
| more | the first, where the block may never have become final |
| an error | the first: a node that kept its disk [retracts what it reported](retracted-final-heights.md), for good if its network has ended |

Peers help only once they respond, and they know nothing of an observer's earlier processes. A counter outside the disk would need hardware that a node cannot assume.
So the node gives 265 with `is_stale`, which says that the order may continue (`TestKnownIssueDiskImageGivesItsOldFinalHeight`).
