# Three faults of changes around a stall

**Found by** an independent test of the fixes to governance (a model).

| symptom | cause | fix | test |
| --- | --- | --- | --- |
| A halt that its signers had replaced ended the chain. | A reconnecting validator offered it, and the last message to arrive won. | The later expiry wins at every node, and a submission with an earlier one is neither taken nor refused. Until rules version 3, only the entry node offers a change. | `TestReplacedChangeNeverReplacesItsCorrection` |
| A change that was refused as `expired` applied. | A node refused by its clock, although others had voted for a block with the change. | It neither takes nor refuses the change until a final block is past the expiry. | `TestChangeThatExpiresInAStallNeverApplies` |
| A change from a stall left no quorum. | Activity counts in rounds, which a stall stops, so failed validators passed as active. | A leader counts only validators that [cite a unit that it signed after the receipt](../decisions/live-quorum-of-a-change.md). | `TestChangeFromAStallWaitsUntilFailedValidatorsAreInactive` |
