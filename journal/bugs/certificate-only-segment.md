# A late upgrade deleted the certificate of the last blocks

**Found by** an independent tester of the block store (a model), on real processes.

**Symptom.** An observer that restored a snapshot directly after its upgrade could no longer prove its last blocks.

**Cause.** The certificate went to a new segment without blocks, which the restore deleted. A repair likewise dropped certificates before a file's first block.

**Fix.** Such a file becomes an unproven file, and the merge appends each certificate to the segment of its block. A repair also keeps each certificate with its block.

**Test.** `TestRestoreAfterAnUpgradeKeepsTheLatestCertificate`. **Cost.** One segment is rewritten.
