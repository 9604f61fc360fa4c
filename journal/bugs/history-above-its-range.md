# `history --to` failed because of entries above its range

**Found by** an independent tester of the operator's tools (a model), at the archive of an ended network whose last blocks had no certificate.

**Cause.** The client verified a whole page before the command cut it at `--to`.

**Fix.** The client cuts each page at `HistoryRequest.ToHeight` before it verifies the entries.

**Test.** `TestHistoryNeedsNoProofAboveToHeight`. **Cost.** A later entry from one archive no longer ends the range while a second, current archive is below `--to`.
