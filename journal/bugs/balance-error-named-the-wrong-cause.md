# A voting node gave `no_quorum` for a balance

**Found by** a tester that followed up leads from the code (a model). With a threshold of 50% and one of four validators stopped, `GetAccount` failed with `no_quorum` on a ready node.

**Cause.** Every timeout of the wait for the node's threshold had that reason.

**Fix.** Outside that state the reason is `timeout`, and the message names the height and the threshold.

**Test.** `TestBalanceBelowTheThresholdOfAVotingNodeNamesThatThreshold`.
