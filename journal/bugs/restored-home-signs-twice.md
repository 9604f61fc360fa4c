# A restored home signed twice

**Found by** a review, which documented it as a limit. Independent testers (models) showed it on real processes, and that the simulator's restore fault discarded the signing state in exactly this case.

**Symptom.** A validator signs units that only one peer receives, and is restored from a backup while that peer is silent. It signs those sequences again and is banned.

**Cause.** A log could not tell that it was a copy. Only a peer that held a lost unit could.

## Fix

| input | detected by |
| --- | --- |
| A copy of a node that stopped cleanly, or any backup from before a later start | The [registration of starts](two-homes-with-one-key.md). If there was no later start, the copy is current and signs at once. |
| A copy of the files of a running or killed node | The log records the inode of its batch file, and the inode and change time of `identity`. The validator abstains, unless the chain stalls and every validator states that it holds no further unit. |
| A zeroed end of the batch file | The sync marker is now at the file's start. |
| A zeroed batch file | A log with a registered start must have a marker. |

The simulator no longer discards a restored signing state. Where it did, it restores copies of the files.
With snapshots in their place, 7 of 674 restores in 6,000 seeds at 5 validators sign twice. That is the [remaining case](#what-remains).

**Tests.** `TestRestoredFilesNeverSignTwiceWhileTheHolderIsSilent`, `TestBackupFromBeforeTheLastStartNeverSignsTwice`, `TestZeroedEndOfTheBatchFileIsDamage`, `TestZeroedBatchFileIsNotTrusted`.
Against new stalls: `TestChainResumesAfterAllHomesMove`, `TestMovedHomeSignsAfterACleanStopOrAConfirmation`.

**Cost.** A home that is moved after a crash is absent for two eras. If the chain needs it while another validator is silent, the chain stalls until the operator runs `confirm-moved-home`.
That cannot be avoided: the node has the same files and responses as in the symptom above.

## What remains

A snapshot of the whole disk keeps the files' identity. Take a validator that the chain needs, and a silent peer H:

1. The validator crashes at time t and restarts. It must sign, or a crash stalls a chain that has a quorum.
2. A snapshot is taken at t. The validator signs a unit that only H receives, crashes, and is restored.

Its disk and all its messages are equal in both, so it signs in the second too. Rule V5 limits this to snapshots from its last window of units.
Only [acknowledgments of each unit](../decisions/acknowledged-units.md) before it leaves tell the two apart. They were built and not kept.
`TestKnownIssueSnapshotOfARunningValidatorSignsTwice` is the expected failure.

Likewise, a copy in a stall trusts the statements of all validators, so a hostile one can withhold a unit. Without that trust, no network could resume after its killed homes were moved.
