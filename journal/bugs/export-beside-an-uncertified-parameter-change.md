# A survivor that had missed an uncertified fee change did not count toward an export

**Found by** an independent test of exports. Two of four validators were lost before a fee change had a certificate, and one survivor had been stopped before it. `genesis build` told that one to catch up to an era that no node had entered.

**Cause.** Every uncertified end of an epoch counted as a change of the validators, which excludes the exports of the era before.

**Fix.** If the keys and weights stay, the block counts as the end of an ordinary era. A lease that it moves still excludes earlier exports.

**Test.** `TestExportOfAnUncertifiedParameterChangeCountsASurvivorThatLacksIt`.

**Changes of keys or weights.** A second independent test showed the same for those, because an export from before the block states no weight in the new set.
The export that has the block now lists that weight for each key that keeps its lease, in `next_weights` on its first line, with about 20 bytes per validator. A home of the block's era that owns such a lease counts in both sets.
The tests are `TestExportOfAnUncertifiedWeightChangeCountsASurvivorThatLacksIt` and `TestExportBeforeAnUncertifiedChangeCountsWithItsNextWeight`.

**Limit.** [Both sides of a block that only moves a lease](../decisions/end-of-an-exported-chain.md) can still need `--accept-risk`.
