# Nodes overstated thresholds after a change of the validator set

**Found by** an independent test of the clients. With one of four validators down, a transfer was final at 41%. After that validator's removal the API gave 66% for it. With half of the weight equivocating, two honest nodes reported both payments of one balance as final at 66%.

**Cause.** A certificate of the new set raised the final heights of all earlier blocks, and no node applied the limit of the transitions. Only the verifying clients did.

**Fix.** Every height and threshold that a node reports refers to its anchor, which is the genesis or `consensus.anchor` ([options](../decisions/anchor-of-a-node.md)). A threshold above a transition ends at its last certificate before that transition.
The epoch store keeps those heights in one small file per epoch, so a restart retracts nothing. One era after the change, reads beyond them fail with the reason instead of waiting.

**Cost.**

- After a change below a threshold, a node with that `consensus.threshold_percent` serves no balances until its operator sets an anchor or lowers the threshold. Nothing changes up to 33%.
- A client of 0.5.0 with a later anchor does not send the new header, so it needs that setting on its nodes for such a threshold.
- For epochs that ended before its upgrade or its first start, a node has [only its stored certificates](upgrade-retracted-thresholds.md).
- One more synced file of about 200 bytes at a change whose last block lacks signers of an earlier block.

**Tests.** `TestTransitionLimitsTheThresholdsThatANodeReports`, `TestThresholdAboveATransitionEndsAtItsLastCertificate` and `TestOnlyAnAnchorWithTheStoredHashRemovesALimit`.
