# The upgrade refused undamaged homes or hid their blocks

**Found by** an independent tester of upgrades (a model), on real processes. [An earlier fix](adopted-block-after-an-upgrade.md) caused it.

**Symptom.** After a kill or a power loss soon after a segment was sealed, the start demanded the removal of the ledger; following that on all validators destroyed a network's state.
After an interrupted catch-up and a snapshot restore, up to 139 final blocks before the gap were no longer served.

**Cause.** The upgrade took a missing certificate for forgery, but catch-up stores one only at the end of a batch.

**Fix.** A block without a proof stays unless its signatures or outcomes are wrong, a certificate contradicts it, or it follows a gap above the ledger.
The start fails only if the ledger has executed a block that is shown to be forged. No rule of validity, finality or signing changed.

**Test.** `TestUpgradeKeepsSealedBlocksWithoutACertificate`.

**Cost.** The first start checks the signatures of the uncertified blocks. An adopted block with only valid signatures, which the earlier fix usually hid, is executed again
unless a certificate contradicts it: its content does not distinguish it from a real one ([fixed later](adopted-block-with-later-frames.md#valid-signatures)).
The size of a sealed file was considered as a sign of repair, and not used, because the segment size depends on a setting that may have changed.
