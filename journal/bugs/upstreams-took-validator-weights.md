# The removal of validator 0 stopped every observer with one upstream

**Found by** an independent test of the core.

**Symptom.** At the change, each such observer reported `no_quorum` for good, while its upstream continued.

**Cause.** Upstream i has the peer id i. A start gave all upstreams the weight 1, but `Client.SetNetwork` installed the validators' weights. A vacant index has the weight 0, and the requester never draws such a peer.

**Fix.** Both use `SelectPeerWeights`.

**Test.** `TestObserverFollowsItsUpstreamAcrossARotationAndTheRemovalOfIndexZero`.
