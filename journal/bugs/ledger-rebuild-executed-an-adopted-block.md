# A rebuild of the ledger executed an adopted block

**Found by** an independent tester of upgrades (a model), on real processes.

**Symptom.** A node with an adopted block before a gap stopped with the advice to remove `data/ledger`, and did so again after each removal. If its peers had pruned that height, it blamed them for correct snapshot chunks.

**Cause.** The upgrade executed unanchored blocks if any anchored one lay above them, even beyond a gap. In a home that the third version had upgraded, nothing recorded which blocks had no proof.
A restore applied the peers' differences to the forged balances.

**Fix.** No unanchored block is executed. `version1-reported` lists the blocks before a gap that only the third version's report anchors, and a replay makes them unproven unless their successor is stored.
A ledger that already ends at such a block is unanchored, and its restore requests whole chunks. No rule of validity, finality or signing changed.

**Tests.** `TestLedgerRebuildDoesNotExecuteAnAdoptedBlockBeforeAGap`, `TestLedgerThatTheThirdReleaseRebuiltUpToAGapIsUnanchored`, `TestRestoreOverAnAdoptedBlockPenalizesNoPeer`.
Two older tests required the execution of unanchored blocks. `TestUpgradeKeepsSealedBlocksWithoutACertificate` now anchors its blocks. `TestFramesInAPayloadAreNeverAdopted` requires its old counts after the upgrade,
and at the upgrade that the blocks before a damaged commit return with it. On real processes, homes of the second and third version looped or stalled before the fix, and caught up after it.

**Cost.** Real blocks between the last certificate and a gap or a damaged commit wait for a proof if they are above the ledger at the upgrade, or are listed at a later rebuild (`TestKnownIssueRebuildWithholdsARealBlockOfAThirdVersionHome`; a tester counted 25 to 31 blocks).
A node that is no archive requests that proof only if it stores an earlier block. A lost or damaged `version1-reported` [is rebuilt](lost-list-of-reported-blocks.md).

## A rejected successor

An independent tester of storage (a model) still got the loop from an archive that had filled the gap under an earlier version. The real successor contradicts only the last adopted block,
which stayed stored until the end of the upgrade and so proved the others. A rejected block now proves nothing, and the listed blocks before it are withheld below the ledger too. Test: `TestRejectedBlockDoesNotProveItsAdoptedPredecessor`.
One case of `TestSecondVerificationKeepsEveryUncontradictedBlock` required that such a block be served, and now requires its return with the real successor.
