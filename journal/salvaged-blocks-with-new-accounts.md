# The repair of a version 1 segment dropped intact blocks

**Found by** an independent tester of the operator's tools (a model), by reading [the fix for embedded frames](embedded-frames.md).

**Symptom.** After one damaged frame in an active segment of version 1, the later blocks that name new accounts were deleted.

**Cause.** Their outcomes can be checked only against a ledger that has those accounts, and the repair runs before the replay.

**Fix.** The hash chain proves such a block and its payload. The store keeps it in memory, and the replay executes it and stores the new outcomes.
It is still dropped if an earlier block is missing, or if the node crashes before the next sync. Peers then serve it.

**Test.** `TestDamagedCertificateOfVersion1CostsNoBlockWithNewAccounts`.
