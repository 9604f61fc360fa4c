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
