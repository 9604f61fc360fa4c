# A rebuilt validator signed twice, or the rebuild never ended

**Found by** an independent tester of operations (a model). The case of a silent holder was a documented limit.

| symptom | cause |
| --- | --- |
| Evidence against the rebuilt validator, although every survivor had responded: 9 of 40 runs. | A peer reported a pending unit only if its creator had sent it, not if it came in another validator's bundle. |
| The rebuild timed out for as long as a peer ran. | The peer reported a pending unit whose dependencies were lost. Pending units expire by rounds, and none pass in a stall. |
| Evidence once a paused peer returned. | `--accept-risk` proceeded without that peer. |

**Fix.** A start-up response includes pending units from every sender. A peer that has received nothing new for 2 s discards, before it sends an inventory, whatever it holds of the
requester outside its DAG: pending units, deferred columns, early proposals and messages of the next era. The last three cannot be reported, because their signatures are unchecked.
The rebuild needs such an inventory from every validator that is not banned. It refuses otherwise, and names them. `--exclude` is for those whose data no longer exists.
It also refuses while a quorum signs, since a plain start is then safe and sufficient.

Reporting the pending units alone would have turned the first row into the second. Discarding them at any time would have let a hostile peer empty the buffers of a node on a slow link.

**Tests.** `TestRebuildResumesTheChainDespitePendingUnits`, `TestRebuildWaitsForTheHolderOfTheLastUnit`, `TestRebuildRefusesWhileAQuorumSigns`.

**Cost.** A rebuild takes at least 3 s, and the operator must account for each silent validator.

**What remains.** A hostile validator can deny a unit and reveal it later: see [lost-signing-state-stall.md](lost-signing-state-stall.md).
