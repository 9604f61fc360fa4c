# One faulty validator made honest nodes advise the removal of a ledger

**Found by** an independent test of the core.

**Symptom.** In a stall, one validator signed a wrong commit hash. Every honest node logged an error that ended with the advice to remove `data/ledger`.

**Cause.** The advice did not depend on the weight that disagrees with the node.

**Fix.** While that is under a third, the message says to keep the node's data and to start the absent validators.

**Test.** `TestOnlyAThirdOfTheWeightMakesANodeAdviseARepair`.
