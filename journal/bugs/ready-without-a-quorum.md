# Nodes that served without a quorum, or accepted transfers while behind

Independent testers of recovery and of client histories (models) found the first two cases on real processes. A developer found the third in the simulator, and the fourth on real processes.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| A validator that followed certified blocks stayed ready without a quorum, at height 1,381 of 2,966. | Any peer that responded to polls kept it "recent", even one that was cut off too. | It serves only for 5 s, or four idle rounds, after the last new certificate or live round. | `TestFollowingValidatorStopsServingWithoutAQuorum` |
| A node said `catching_up` and accepted transfers. | A hung disk, uncited units and a ban by peers changed the state in the status only. | The status hands its state to the payments service, and a monitor does so when nobody reads the status. | `TestNodeWithAHungDiskIsNotReady`, `TestValidatorWithOldMessagesIsNotReady` |
| A validator in a minority said `voting` 14 s into a partition. | The end of its catch-up restarted the timeouts and finalized old blocks. | A catch-up that ends without a recent sign of a quorum leads to `no_quorum` until the next live round. | `TestValidatorThatFinishesCatchUpInAMinorityDoesNotReportVoting` |
| Validators that one heavy validator had outrun by 30 s said `voting`. | One citation ended a measurement of the lag, and they cited each other. Each change of state also restarted it. | It takes citations by over a third of the weight, and only pauses in other states. | `TestCitationLagIgnoresALaggingMinorityAndOutlastsStalls` |

The cost: such a node now also refuses reads, as any node in `catching_up` does. Each measurement reads the latest unit of up to all validators, instead of eight.

## One more round from old units

A developer ran the third case with seeds 1 to 100, and 48 failed.

In one, the validator said `voting`. After its catch-up it confirmed a proposal from before the partition, and that round counted as a sign of a quorum.
Old units can complete two rounds above the highest one that the validator holds, so only a later round counts now. The cost is up to three more rounds in `no_quorum` after such a stall.

In 47, a node wrote to its disk up to 2.7 s after the test released the withheld units. The validator's new unit raises the thresholds of old blocks, and each node must log a threshold before it reports it.
The simulator's check allowed 1 s for that, since it counts from the partition and did not know of the release. For 4 s after it, this scenario now allows a write that comes with a higher final height or a new own unit, and no other.
The test runs 24 seeds, and seeds 1 to 500 pass.
