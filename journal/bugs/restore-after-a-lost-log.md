# A restore hid the last reported block of a lost log

**Found by** an independent tester (a model), who once saw the last block before a snapshot gap reported as `pruned`.

**Symptom.** On real processes, a validator lost its log and returned after its peers had pruned. Its last reported block gave `out_of_range` after 7 of 12 restores. With the log, none of 12 did.

**Cause.** A restore [withholds](blocks-without-proofs.md) the blocks above the last certificate unless they were reported. Only the log shows a report with a summit proof.

**Fix.** From a loss or rollback of the log until the node has caught up, every executed block counts as reported. Unanchored blocks of earlier versions are still withheld. No rule of validity, finality or signing changed.

**Test.** `TestRestoreKeepsTheReportedBlocksOfALostLog`. On real processes, all 12 blocks stay readable.

**Cost, and open.** The proof was in the log. If every peer has pruned the next certificate, no node can compute another, so the block is served without one, and a verifying client fails on it
(`TestKnownIssueLastBlockOfALostLogHasNoProof`).
