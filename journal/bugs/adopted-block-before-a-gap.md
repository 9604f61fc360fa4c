# An adopted block was served below a restored snapshot

**Found by** a developer (a model), as the remainder of [an earlier fix](adopted-block-with-later-frames.md).

**Symptom.** An earlier release adopted a block with valid signatures from a payload, and later restored a snapshot. After the upgrade, the node served that block as final, even after it had fetched the real successor.

**Cause.** The upgrade kept every block with valid signatures before a gap, because [real ones look the same](upgrade-hid-uncertified-blocks.md).

**Fix.** Unanchored blocks before a gap move to an unproven file: at the upgrade, or at the restore if the ledger had executed them. The node requests their successor and merges the file while it runs,
so real blocks return and an adopted one is replaced. The indexes skip unanchored blocks and drop the files that cover withheld ones, or a look-up would miss the transfers of the replacement.
`version1-verifying` now records the active segment's last commit, since a crash after that segment was sealed lost the anchor. No rule of validity, finality or signing changed.

**Tests.** `TestUnanchoredBlocksBeforeAGapAreServedOnlyOnceProven`, `TestRestoreWithholdsAnExecutedAdoptedBlock`, `TestWithheldBlocksReturnFromAPeerThatHasOnlyTheirSuccessor`, `TestReplacedBlockIsIndexedAgain`.
Two older tests required that unanchored blocks before a gap be served, which is this bug. On real processes, a block of a twin network before the gap of a 2a448cc home was served before the fix, and replaced after it.

**Cost.** A real block without a certificate before a gap is `out_of_range` until a peer or a source has its successor; after a kill, that was one block in each of three runs. If all have pruned it, it stays in its file (`TestKnownIssueUpgradeWithholdsARealBlockWithoutAProof`).
No fix is possible for that: a leader can embed a block that the network might have finalized, and the old repair then writes the same files as if it had.
A home with `version1-verified` is verified once more, but [keeps its unanchored blocks](second-verification-hid-blocks.md).

**Rejected.** Limiting the suspect blocks to the size of one payload: one power loss can tear several frames.
