# Later embedded frames made an adopted block look proven

**Found by** an independent tester of upgrades (a model), on real processes.

**Symptom.** After one torn write and the upgrade, a validator reported an unsigned transfer as final, and an archive exported the forged balances.

**Cause.** The upgrade trusted the blocks before a frame that does not decode, and the payload can supply that frame. It also trusted the active segment,
to which the old replay appends an adopted block whose stored commit is wrong (found by reading).

**Fix.** Position proves nothing at the upgrade. `VerifySignatures` checks every uncertified block, whatever its rules version: at once below the ledger, and directly before its execution above it.
Blocks from `*.unproven` files get the same check. The upgrade is marked complete only after the replay, so a crash repeats it. No rule of validity, finality or signing changed.

**Tests.** `TestUpgradeRejectsAnUnsignedEntryDespiteLaterFramesAndCrashes`, `TestUpgradeRejectsAnUnsignedEntryInTheActiveSegment`, `TestVerifySignaturesAcceptsAWrongSignatureOnlyInAVoidBlock`,
and `TestAdoptedBlockDirectlyBeforeLaterDamageIsNotExecuted`, formerly a known issue. `TestFramesThatAnEarlierReleaseAdoptedAreNotTrusted` now forbids the forged block in an active segment too.

**Cost.** See [upgrade-hid-uncertified-blocks](upgrade-hid-uncertified-blocks.md).

## Valid signatures

**Symptom.** With a signed transfer in the embedded block, real processes still reported it as final and exported its balances.

**Fix.** The old repair wrote only sealed segments, and the old replay can copy an adopted block only to the start of an active one. So any later block there, like a certificate,
*anchors* its ancestors. The upgrade does not execute blocks above the last anchored one. If the ledger ends at an unanchored block, the node reports only certified heights
and `export` refuses, until that block's certificate or successor arrives. No rule of validity, finality or signing changed.

**Tests.** `TestAdoptedBlockWithValidSignaturesIsNotExecuted`, `TestUnanchoredBlockIsNotReportedAtALoggedFinalHeight`, `TestExportRefusesALedgerAtAnUnanchoredBlockOfAnEarlierRelease`.
Five older tests required the execution of an unanchored tail, which is this bug. Their stores now have a certificate, or have completed the upgrade.
A second reader (a model) found that they no longer failed without the check against a contradicting certificate, and added
`TestUpgradeRejectsABlockThatContradictsACertificate` and `TestUpgradeRetainsAnUnanchoredTailUntilItsCertificateArrives`.

**Failed attempt.** Withholding every unanchored block above the ledger hid real blocks before a gap, which no peer may hold.

**Cost.** A home that stopped directly after it sealed a segment fetches its uncertified blocks again, and counts that as a repair.

Below a restored snapshot, such a block was [still served](adopted-block-before-a-gap.md).
