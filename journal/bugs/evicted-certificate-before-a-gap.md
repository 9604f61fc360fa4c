# Blocks before a gap lost their proof after each start

**Found by** an independent tester of storage (a model), on real processes.

**Symptom.** `data/blocks` was restored from a copy that was older than the ledger. Its last blocks had a proof for about a second, and then `GetProof` gave `unavailable`, although the validators held every block.

**Cause.** Their certificate was only in the file `certificate` and in memory, and later ones replace both. The [backfill of proofs](blocks-without-proofs.md) counted it, and so requested none.

**Fix.** A start adds that certificate to the segment of its block if a gap follows. The backfill counts only certificates in segments, which also covers one from the log. No rule of validity, finality or signing changed.

**Tests.** `TestCertificateFileBeforeAGapOutlastsLaterCertificates`, `TestCertificateInMemoryDoesNotPreventTheBackfillOfAProof`.

**Cost.** That start rewrites one segment.
