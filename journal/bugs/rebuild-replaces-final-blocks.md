# A rebuild replaced final blocks

**Found by** a review, which documented it as a limit. An independent tester of operations (a model) found that a failed rebuild also removed the warning.

**Symptom.** One of four validators lags, and the other three lose their homes and rebuild from it. A final payment is gone, and its height has another block.

**Cause.** The command only warned if at most a third of the weight had responded. A failed rebuild left a log, with which that validator responded like one that had kept its state.

**Fix.** Each peer now states in an *inventory* whether it has its signing state and how many units of each validator it holds. The command refuses, before it writes anything, unless
those with signing state weigh over a third. It succeeds only once its DAG has every unit of every inventory.

Each summit's top level has a quorum, so it includes one of those peers, whose unit cites the levels below. The rebuilt validator's own top-level unit may be lost. So its next unit
must cite its whole DAG, which puts that unit into the top level. A validator that is not rebuilt signs nothing more in the era. The summit lemma then applies with the old threshold.
The rules of validity and finality are unchanged, and the argument was rechecked against them by reading only.

A tester of disk faults (a model) found that the refusal advised a new network where a moved home only lacked its confirmation. It now names that command first.

**Tests.** `TestRebuildRefusesToReplaceFinalBlocks`, `TestConcurrentRebuildsKeepEveryFinalBlock`, `TestFirstUnitAfterARebuildCitesTheWholeDAG`.

**Cost.** If at least two-thirds of the weight loses its signing state, the network needs an export and a new genesis. Peers of an earlier release send no inventory.

**What remains.** Hostile validators can claim a signing state and hide units. If the honest ones that kept theirs weigh at most a third, the rebuilt weight counts against a block's threshold like equivocating weight.
