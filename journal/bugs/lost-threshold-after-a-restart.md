# A second restart lowered the final height of a restored node

**Found by** the testbed's [new probes](../decisions/checker-exemptions.md), in their first run of `crash-loop`.

**Symptom.** A validator gave `final_height` 757 at 66%, was restored from a backup, caught up, lost power, and then gave 130 without `is_stale`.

**Cause.** A node [withholds](final-height-of-an-old-disk.md) a threshold until it reaches the height at which the node caught up. That height was only in memory.

**Fix.** Log record 14 holds it, and new logs repeat it until every threshold has reached it. The rule only withholds reports, so the safety argument is unchanged.

**Test.** `TestLostThresholdStaysWithheldAfterASecondRestart`.

## The status gave the lower height

An independent tester of the recorded history (a model) saw a recovered validator at 40% report `observing` with `finalized_height` 0, after 1182.
`GetStatus` ignored the lost height. Below it, `observing` is now reported as `catching_up`, although lower thresholds are served.
Test: `TestNodeBelowItsLostHeightIsNotObserving`.

That fix left a signing validator in `voting`, for which restarts wait, with the lower height. Its status now has `catching_up` too, while the health checks and metrics, which clients do not read, keep `voting`.
The account history had the same mistake: `is_stale` described 33%, and `final_height` the node's threshold. Test: `TestSigningValidatorBelowItsLostHeightIsReadyButReportsCatchingUp`.
Giving the height at 33% instead was rejected, since a reader would take it for the node's threshold.

An independent tester of storage (a model) then saw `status --wait-for-voting` time out after a plain move, while the threshold was unreachable. A moved home cannot be told from a restored backup, so the state stays.
`GetStatus` has the new field `is_voting`, for which the command waits; the same test checks it. `confirm-moved-home` does not clear the lost height, because an original that signed nothing may still have reported blocks.

**Cost.** A node that does not vote stays unready until its threshold has regained that height.
