# A part of another payload version emptied an honest block

**Found by** a reading of the code. It was not reproduced on real processes.

**Cause.** The early check of a part uses `ValidatePart`. If that had not run yet, `buildWithParts` used `ValidatePayload`, which accepts every payload version.
`JoinPayloads` then refused the part, and the leader proposed an empty block. Its entries waited for their next forward.

**Fix.** Both checks use `ValidatePart`.

**Test.** `TestLeaderCitesNoUncheckedPartThatCannotBeJoined`.
