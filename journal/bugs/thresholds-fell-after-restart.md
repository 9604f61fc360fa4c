# After a restart, every block had the threshold of the last certificate

**Found by** five independent testers (models). When validators stopped one after another, the last certificate had 41%. A restarted node then reported 41%
for blocks that had 66%, and an archive at 50% served nothing.

**Cause.** Until it was current, a node ignored its logged heights and all certificates but the latest.

**Fix.** It [serves the logged heights](retracted-final-heights.md), and the log keeps [the highest proof of each threshold](lost-proofs-of-reported-blocks.md).
A node whose log is lost or has no proofs takes the heaviest certificates of its last 8,192 blocks, after it has verified them.

**Tests.** `TestObserverRecoversEveryThresholdWithItsCertificateAfterAPowerLoss`, `TestArchiveWithoutALogReportsItsStoredCertificates`,
`TestSummitProofIsKeptUntilAProofOfItsThresholdCoversIt`.
