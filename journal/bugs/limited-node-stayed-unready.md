# A node with a limited threshold stayed unready after a loss of data

**Found by** `historycheck -scenario validator-changes -seed 32`.

**How it showed.** A node at 45% lost its data after a change that was certified at 39%. It reported `catching_up` for good. Unless it signed, `/readyz` failed too, although it served every lower threshold.

**Cause.** Readiness waited until the [lost height](lost-threshold-after-a-restart.md) reached the node's threshold, which the change rules out.

**Fix.** Once the limit is final, the health checks and metrics give the state of an intact node, as they already did in a signing validator.

**Open.** `GetStatus` still gives `catching_up`, and reads of the final height at that threshold give `unavailable`, until the node has a later anchor or a lower threshold. The alternatives retract or overstate a height:

- A ready state with the node's own height: in the test that is 0, and an earlier process may have reported any block before the change.
- The height at the change's threshold: a reader would take it for the node's threshold.
- A new field that marks the height as outdated: released clients ignore it.
- Fetching the last certificate at that threshold: peers offer only their latest, and validators prune the others, so no response proves that none is higher.

`historycheck` therefore still accepts that one reason in its wait for a node.

**Test.** `TestKnownIssueLimitedNodeThatLostDataReportsCatchingUp` requires the readiness, and expects the failure of the status.
