# An accepted change brought the banned weight to 33%

**Found by** an independent test of governance. With 33 of 101 banned, a validator of weight 1 left, and nothing became final afterwards.

**Cause.** A change needed an active weight over two-thirds, which permits 33.3% of equivocators. Nodes report nothing at a threshold that the equivocators have reached.

**Fix.** A change of weights or keys must leave under 33% to the banned validators and to those that the proposal marks faulty. That is a rule of validity under version 3.
Under version 2, nodes neither accept nor propose such a change. The manual wrongly said that 33% always needs a new genesis.

**The simulator.** Seed 70189 of `changes` failed in the same range, and still does with this fix alone: a removal raises the attackers to 950 of 2,874 before all of them are exposed, which no node can know.
That is outside the liveness promise. The generator had asked the product's check which changes are safe. It now computes the weights itself, so a run also fails if nodes refuse a safe change.

**Tests.** `TestChangeKeepsEquivocatorsBelowTheNetworkThreshold`, `TestRandomChangesKeepAttackersBelowTheNetworkThreshold`.
