# A survivor that had missed an uncertified fee change did not count toward an export

**Found by** an independent test of exports. Two of four validators were lost before a fee change had a certificate, and one survivor had been stopped before it. `genesis build` told that one to catch up to an era that no node had entered.

**Cause.** Every uncertified end of an epoch counted as a change of the validators, which excludes the exports of the era before.

**Fix.** If the keys and weights stay, the block counts as the end of an ordinary era. A lease that it moves still excludes earlier exports.

**Test.** `TestExportOfAnUncertifiedParameterChangeCountsASurvivorThatLacksIt`.

**Limit.** If the block does change keys or weights, an export from before it states no weight in the new set. [Both sides of such a block](../decisions/end-of-an-exported-chain.md) can then need `--accept-risk`.
