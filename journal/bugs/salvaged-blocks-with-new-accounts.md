# The repair of a file without a marker deleted intact blocks

**Found by** independent testers of the operator's tools and of disk faults (models). [The fix for embedded frames](embedded-frames.md) had caused it.

**Symptom.** One changed bit in an active segment of version 1, or a zeroed first sector in one of version 2, cost 56 of 60 final payments.

**Cause.** The outcomes of the later blocks can be checked only against a ledger that has their accounts, and the repair runs before the replay.

**Fix.** The check only excludes copies inside a payload, and a copy comes after its original. So a run of proven blocks is kept unchecked if it is larger than the
damaged range before it. The other proven blocks are kept in memory, and the replay executes them again. That second part alone was the first attempt, but it stops at a missing block.

**Tests.** `TestDamagedBlockInAFileWithoutAMarkerCostsNoLaterBlock`, `TestDamagedCertificateOfVersion1CostsNoBlockWithNewAccounts`.

## A short run after a missing block

**Symptom.** A run that is smaller than the damage before it, names new accounts and follows a missing block stayed in its unproven file until a restart. That stalled a chain once.

**Fix.** Catch-up executes such blocks from that file, which replaces their outcomes, and their hash chain proves the missing blocks from peers without a certificate.
A running node merges an unproven file again when a missing range of it gets its successor. Storing the blocks in a segment at once was rejected: a restore past them would serve unchecked outcomes.

**Test.** `TestShortRunAfterLongDamageInAFileWithoutAMarkerIsExecutedWithoutARestart`. **Cost.** A merge reads one file of up to 32 MiB on the loop.
