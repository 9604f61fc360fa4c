# Imported blocks were not served without a live network

**Found by** an independent tester of storage (a model), on real processes.

**Symptom.** After an import a node stored the blocks 1 to 307, and served only 1 to 42, also after restarts.

**Cause.** A start searched the sealed segments for the latest certificate only if `certificate` was missing. A merge adds certificates only to sealed segments.

**Fix.** It also searches them if that file is below the last block, and takes a higher certificate if it is valid. No rule of validity, finality or signing changed.

**Tests.** `TestImportedCertificateSupersedesTheCertificateFile`. The tester's case now serves all blocks.

**Cost.** Such a start reads the last segment with a certificate, and verifies at most one certificate.
