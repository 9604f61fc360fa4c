# A ready observer timed out every nonce read in a partial partition

**Found by** an independent tester (a model), on real processes. It is a regression of the [read index](old-nonce-behind-a-slow-link.md).

**Symptom.** The chain finalized, but an observer's peers reached no quorum directly. `transfer` and `blocks` failed there after 30 s.

**Cause.** Statements travel two hops, and an observer signs no unit that a quorum could cite.

**Partial fix.** After 5 s without a quorum's statements, an observer replaces one peer every 2 s (`TestObserverReplacesPeersUntilAQuorumResponds`).
One rerun on a star of ten passed, but did not record whether it needed a replacement.

**Second fix.** A validator that reaches no quorum passes its observers' nonces on, with the relay that upstream observers use. So an observer at any leaf of a star reads without
a replacement (`TestValidatorWithoutAQuorumRelaysTheReadOfItsObserver`). Requests of validators are not relayed, since they could circulate.

**Third fix.** An observer in service that has confirmed nothing for 15 s after a read fails `/readyz` and the gRPC health check. Its state stays `observing`, so it still takes submissions and serves proofs.
A load balancer then sends it no reads, so it continues its requests and its replacement of peers until a quorum responds (`TestReadStaysOverdueUntilAQuorumResponds`, `TestObserverWithUnconfirmedReadsIsNotReady`).
It does not probe before the first read, since each probe costs every validator a signature. A node with a validator's key is exempt, since citations can confirm its reads.
A new epoch or a stall first reset that failure, as an independent tester (a model) found. It now lasts until a confirmation (`TestReadStaysOverdueThroughAStallAndAnEpoch`).
`historycheck` accepts it only after a fault and 15 s without a confirmed read (`TestObserverMayFailReadinessOnlyWithACause`).

**Remains.** An observer that is over three hops from a quorum, and can reach no better peer, still fails (`TestKnownIssueObserverWithoutAQuorumInThreeHopsRefusesReads`).
Waiving the validators that its peers cannot reach was rejected, because it brings back old nonces at the end of a partition.
Three further options were considered and not built:

- Relaying validators' requests, with a hop limit, only moves the limit. It also adds requests at each start of a large network, when no validator reaches a quorum yet.
- A block that carries the observer's nonce works over any number of hops, but needs a new kind of entry without a fee.
- Leaving service after an unconfirmed read would also stop the submissions and proofs that such an observer still serves.
