# Three ways around the pool's limits

An independent tester of the API (a model) found all three.

| symptom | cause | fix | test |
| --- | --- | --- | --- |
| One connection filled the pool to 900,000 transfers. | A resumed sender's transfers moved from the parked class to the early one without a capacity check. | They stay charged to the parked class until they leave. | `TestResumedSendersStayWithinTheCapacity` |
| An unsigned request expired another sender's transfers after 5 blocks. | A refused nonce was recorded before its signature check. | It is recorded only if transfers wait for it and its signature is valid. | `TestRefusedForgeryExpiresNoTransfer` |
| A sender held 4,095 transfers without funds, and honest blocks took thousands. | An uncovered transfer counted as spending nothing, but one with a low nonce is applied. Leaders also ignored the spending in unexecuted blocks. | Every held or unexecuted amount counts as spent. | `TestUncoveredTransferCountsAsSpent`, `TestLeaderLimitsTransfersThatOtherNodesUncovered` |

The first fix also counted an overdraft, an amount above the whole balance, because an incoming payment in the same block makes it apply. A second tester showed the price: one such transfer got 984 funded ones refused.
The pool now accepts them, but charges them to the parked capacity, so they cannot displace valid traffic if they lose their funds. A third tester showed the same with an amount above only the remaining balance, which now counts as an overdraft too.
Tests: `TestOverdraftRefusesNoFundedTransfer`, `TestTransferBeyondTheRemainingBalanceRefusesNoFundedOne`.

**Cost.** Until an overdraft is executed, about three blocks, leaders order only 16 of its sender's transfers per block.
