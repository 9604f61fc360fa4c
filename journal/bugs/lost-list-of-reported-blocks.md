# A lost `version1-reported` let a rebuild execute adopted blocks

**Found by** a developer of storage (a model), by reading, and then shown on real processes.

**Symptom.** Without that file and `data/ledger`, a node executed and served adopted blocks, and then stopped at each start with the advice to remove its ledger.

**Cause.** A lost or damaged file counted as an empty list.

**Fix.** In a home with `version1-verified`, a start writes the file again with all blocks between a gap and the last certificate before it. No rule of validity, finality or signing changed.

**Tests.** `TestLedgerRebuildAfterALossOfTheReportedFileExecutesNoAdoptedBlock`. On real processes the node now catches up and serves no adopted block.

**Cost.** The new list can have more real blocks than the lost one. A rebuild withholds them until their successor arrives, as in `TestKnownIssueRebuildWithholdsARealBlockOfAThirdVersionHome`.
