# Nodes that served without a quorum, or accepted transfers while behind

Independent testers of recovery and of client histories (models) found the first two cases on real processes. A developer found the third in the simulator, and the fourth on real processes.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| A validator that followed certified blocks stayed ready without a quorum, at height 1,381 of 2,966. | Any peer that responded to polls kept it "recent", even one that was cut off too. | It serves only for 5 s, or four idle rounds, after the last new certificate or live round. | `TestFollowingValidatorStopsServingWithoutAQuorum` |
| A node said `catching_up` and accepted transfers. | A hung disk, uncited units and a ban by peers changed the state in the status only. | The status hands its state to the payments service, and a monitor does so when nobody reads the status. | `TestNodeWithAHungDiskIsNotReady`, `TestValidatorWithOldMessagesIsNotReady` |
| A validator in a minority said `voting` 14 s into a partition. | The end of its catch-up restarted the timeouts and finalized old blocks. | A catch-up that ends without a recent sign of a quorum leads to `no_quorum` until the next round. | `TestValidatorThatFinishesCatchUpInAMinorityDoesNotReportVoting` |
| Validators that one heavy validator had outrun by 30 s said `voting`. | One citation ended a measurement of the lag, and they cited each other. Each change of state also restarted it. | It takes citations by over a third of the weight, and only pauses in other states. | `TestCitationLagIgnoresALaggingMinorityAndOutlastsStalls` |

The cost: such a node now also refuses reads, as any node in `catching_up` does. Each measurement reads the latest unit of up to all validators, instead of eight.
