# A block that an earlier release adopted was still executed

**Found by** an independent tester of the block store (a model), on real processes.

**Symptom.** After the upgrade, a validator reported an unsigned transfer as final, and an archive exported the forged balances.

**Cause.** The first fix ([embedded-frames](embedded-frames.md)) checked signatures at the replay, but the forger chooses a rules version without that check.

**Fix.** The first start verifies every sealed segment of version 1, the only files to which the old repair wrote. Frames without a proof move to an unproven file.
A ledger that has executed one fails the start. Repair, import and upgrade now share one proof, `selectProvenFrames`. No rule of validity, finality or signing changed.

**Tests.** `TestAdoptedBlockOfRulesVersion0IsNotExecuted`. `TestFramesThatAnEarlierReleaseAdoptedAreNotTrusted` had required that the block be executed; it now requires that only for an active segment.

**Cost.** That start reads and hashes all old segments (not measured). Real blocks between an old file's last certificate and a gap are not served until something proves them.

**Superseded.** This fix [harmed undamaged homes](upgrade-hid-uncertified-blocks.md) and [was incomplete](adopted-block-with-later-frames.md).
