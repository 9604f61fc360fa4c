# A validator that had skipped rounds saw nobody as active

**Found by** an independent test of the operator's tools. A saturated validator that had just restarted answered a valid change with `no_active_quorum` and "weight 0 of 4".

**Cause.** Activity is read from the last followed proposal, relative to the current round. After a jump of the round, that proposal is old until the next one arrives.

**Fix.** A view in which the active validators are no quorum is outdated, since rounds need one. The node then takes the change, as one that is behind does. Its leader still [checks the new set](../decisions/live-quorum-of-a-change.md).

**Test.** `TestValidatorThatHasSkippedRoundsTakesAValidChange`.
