# Stored blocks had no proof

**Found by** independent testers of storage and of the recorded history (models).

| trigger | cause | fix | test |
| --- | --- | --- | --- |
| SIGKILL and a snapshot restore, or a damaged block | The next certificate was behind a gap, and only archives filled gaps. | Every node requests the nearest certificate, and the blocks up to it. | `TestUncertifiedBlocksBeforeASnapshotGetAProof`, `TestBlocksBeforeADamagedOneRegainTheirProofs` |
| A source or peer omits certificates | An archive took any number of blocks without one. | After 1,536 blocks it continues only from a certificate. | `TestOmittedCertificatesLeaveNoBlockWithoutAProof` |
| A restart during catch-up | The certificates in memory were assumed to be consecutive. | That holds only for the last 64 blocks. | `TestStoredCertificatesAboveAnOldCheckpointAreFoundAfterARestart` |

If every validator has pruned the next certificate, a node that is no archive has no source for it. A restore therefore moves the blocks above both the last certificate and the reported height
to an unproven file, from which they return once their successor arrives (`TestRestoreLeavesNoUnreportedBlockWithoutAProofIfEveryPeerHasPruned`). A reported block has a proof in the log. That costs one rewrite of a segment, and a copy of it until then.

**Open.** Damage can destroy the only commit that links about 35 reported blocks to a certificate (`TestKnownIssueBlocksBeforeADamagedOneThatEveryPeerHasPrunedHaveNoProof`). If no peer has it, no node can compute it.
Withholding those blocks would hide final ones, and a certificate for every block would cost 20 to 31 KB each.

**Cost.** A restore fetches about 32 more blocks. A backfill request for 0 blocks is new; an earlier release responds to it without a certificate.
