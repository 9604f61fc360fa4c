# An archive with every block did not rebuild its past states

**Found by** independent tests of the operator's tools and of the clients.

**Symptom.** An archive that had restored a snapshot, or in whose activation state one byte was damaged, proved no earlier statement, balance or nonce. An earlier fix made `/readyz/archive` fail, but only stopping the node and removing its ledger repaired it.

**Cause.** Blocks that fill a gap are stored without being executed, and nothing created a lost state again.

**Fix.** A second ledger [executes those blocks](../decisions/state-samples.md#the-rebuild) in the background. Until it has, `/readyz/archive` names the heights, and `bulrush_archive_missing_states` raises an alert.

**Tests.** `TestArchiveThatRestoredASnapshotRebuildsTheActivationState` and `TestArchiveRebuildsADamagedActivationState` replace the tests of the manual repair.
`TestRebuildRestoresTheActivationStateAndTheDailySnapshots` and `TestRebuildSurvivesAPowerLossAtAnyOperation` cover the mechanism.

**Cost.** During a rebuild: half a core, and the disk and memory of a second ledger.
