# Three ways around the pool's limits

An independent tester of the API (a model) found all three.

| symptom | cause | fix | test |
| --- | --- | --- | --- |
| One connection filled the pool to 900,000 transfers. | A resumed sender's transfers moved from the parked class to the early one without a capacity check. | They stay charged to the parked class until they leave. | `TestResumedSendersStayWithinTheCapacity` |
| An unsigned request expired another sender's transfers after 5 blocks. | A refused nonce was recorded before its signature check. | It is recorded only if transfers wait for it and its signature is valid. | `TestRefusedForgeryExpiresNoTransfer` |
| A sender held 4,095 transfers without funds, and honest blocks took thousands. | An uncovered transfer counted as spending nothing, but one with a low nonce is applied. Leaders also ignored the spending in unexecuted blocks. | Every held or unexecuted amount counts as spent. | `TestUncoveredTransferCountsAsSpent`, `TestLeaderLimitsTransfersThatOtherNodesUncovered` |

Exempting amounts above the whole balance looked safe, but an incoming payment in the same block makes such a transfer apply.

**Cost.** While an overdraft is pending, its sender has only 15 further transfers accepted. The others get the retryable `uncovered_limit`.
