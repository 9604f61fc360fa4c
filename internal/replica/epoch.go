package replica

import (
	"errors"
	"fmt"
	"slices"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/chain/membership"
	"github.com/bulrush-network/bulrush/internal/consensus"
	"github.com/bulrush-network/bulrush/internal/replica/aggregation"
	"github.com/bulrush-network/bulrush/internal/replica/broadcast"
	"github.com/bulrush-network/bulrush/internal/storage/epochstore"
)

// A replica runs in the latest epoch of its epoch store, which r.config.Network is. It changes the epoch in these steps:
//  1. The block store syncs, and the epoch store adds the proof. The running core supplies it, or else a peer (epoch_exchange.go).
//  2. If the node's own key has joined or left the set, the replica ends with ErrRoleChanged.
//  3. Otherwise everything that depends on the set is built again, and the transport keeps the other connections.
//  4. A validator replaces its log by one of the epoch's first era, and fetches the blocks before it if it lacks any.
//
// After a crash, Open repeats step 4. So neither the DAG nor the log is ever of another set than the replica.

// ErrRoleChanged ends a replica whose key has joined or left the validator set. The caller opens the node again.
var ErrRoleChanged = errors.New("this node's key has joined or left the validator set")

// GetNetwork returns the epoch that the replica runs in.
func (r *Replica) GetNetwork() *chain.Network { return r.config.Network }

func (r *Replica) hasLaterEpoch() bool {
	return r.config.Epochs.GetNetwork().Epoch > r.config.Network.Epoch
}

// getStandings returns those of the latest proven era, which is in the current epoch.
func (r *Replica) getStandings() []chain.Standing {
	return r.config.Network.GetEraStart(r.getProvenCheckpoint()).Standings
}

// finishEpoch starts the epoch after the checkpoint that the running core has completed. Its blocks are durable.
func (r *Replica) finishEpoch(checkpoint *chain.Checkpoint) {
	next := r.core.GetDAG().FindBlock(checkpoint.Block.ID).NextEpoch
	if err := r.config.Epochs.AddRecord(epochstore.BuildRecord(next, checkpoint)); err != nil {
		r.recordFailure(fmt.Errorf("finish epoch %d: %w", r.config.Network.Epoch, err))
		return
	}
	r.enterEpoch(true)
}

// enterEpoch performs steps 2 to 4. isSynchronized is set if the core has run to the end of the epoch before.
func (r *Replica) enterEpoch(isSynchronized bool) {
	network, checkpoint := r.config.Epochs.GetNetwork(), r.config.Epochs.GetCheckpoint()
	r.config.Logger.Info("entered epoch", "epoch", network.Epoch, "first_height", network.FirstHeight, "total_weight", network.Validators.TotalWeight)
	if !isSynchronized {
		r.detectMissedEpochEnd(checkpoint.Certificate.Commit)
	}
	hasBlocks := r.config.Store.GetLastCommit() == checkpoint.Certificate.Commit
	_, isValidator := network.Validators.FindIndex(r.config.PublicKey)
	changesRole := isValidator != r.isValidator || (membership.GetState(network).IsRetired(r.config.PublicKey) && r.config.HasNextKey(network))
	if hasBlocks && (!isSynchronized || changesRole || network.IsHalted) {
		r.completeSave(checkpoint, r.config.Store.SaveCheckpoint(checkpoint))
	}
	if changesRole {
		r.offerOwnSignature()
		r.announceEpoch(network)
		r.recordFailure(ErrRoleChanged)
	}
	if r.err != nil {
		return
	}
	r.cancelCheckpointRequest()
	wasRunning := r.isRunning
	if r.isValidator {
		r.rotateEra(checkpoint, isSynchronized)
	} else {
		r.replaceNetwork()
	}
	switch {
	case r.err != nil:
		return
	case !wasRunning || !hasBlocks:
		r.startCatchUp(checkpoint)
	case r.allowsRounds():
		r.beginCore(isSynchronized)
	}
	r.releaseHeldMessages()
}

// offerOwnSignature adds the last unit of a key that leaves the set to the transition, which peers then fetch. No later certificate
// has that key. Peers close its connections at the change, so a late validator gets the epoch with their certificate.
func (r *Replica) offerOwnSignature() {
	if r.isValidator && r.err == nil {
		if own := r.core.GetDAG().GetLatest(r.self); own != nil {
			r.recordFailure(r.config.Epochs.OfferSigner(r.config.Network.Epoch+1, &own.Header))
		}
	}
}

// buildPeerComponents creates the parts that depend on the validator set, and keep nothing from one epoch to the next.
func (r *Replica) buildPeerComponents() {
	network, count := r.config.Network, r.validators.Len()
	r.assembler, r.relayBudgets = broadcast.NewAssembler(network, r.config.Verifier), newRelayBudgets(network)
	r.peers = consensus.NewPeers(r.validators, r.isConnected, r.random)
	r.relayScores, r.distances = broadcast.NewRelayScores(r.self, count), newTopologyState(count)
	*r.rules = *newRulesWatcher(requestTransport{r.config.Transport, r}, r.validators)
	r.floodGuard.SetValidatorCount(r.validators.Len())
	r.eraChange.checkpointRequests, r.bans.requests, r.bans.scannedEra = r.newCheckpointRequester(), r.newBanRequester(), 0
	r.inventories.responses, r.relayLimiter = make([]*inventory, count), newRelayLimiter(count)
	r.links, r.linkProbes = newSparseLinkState(count), linkProbeState{}
	r.eraChange.servedCheckpoints = make([]servedCheckpoint, count)
}

// replaceNetwork performs step 3. A validator has taken what outlives its DAG.
func (r *Replica) replaceNetwork() {
	previous, network := r.config.Network, r.config.Epochs.GetNetwork()
	r.announceEpoch(network)
	r.config.Network, r.validators = network, network.Validators
	r.config.Connections.SetNetwork(network)
	r.scheduler.SetWeights(r.getServedWeights())
	r.catchUp.SetNetwork(network)
	r.buildPeerComponents()
	r.aggregation.sealer.SetValidators(r.validators)
	r.aggregation.aggregator = aggregation.NewAggregator(r.validators, aggregationGroupSize)
	r.forgetRetiredKeys()
	r.traffic, r.peakForks = keepByKey(r.traffic, previous, network), keepByKey(r.peakForks, previous, network)
	r.subscription.pausedUntil = keepByKey(r.subscription.pausedUntil, previous, network)
	r.subscription.singleCopyUntil = keepByKey(r.subscription.singleCopyUntil, previous, network)
	r.eraChange.futureMessages = keepByKey(r.eraChange.futureMessages, previous, network)
	r.participation.notices = keepByKey(r.participation.notices, previous, network)
	r.startup.responses = keepByKey(r.startup.responses, previous, network)
	r.follower.signatures = keepByKey(r.follower.signatures, previous, network)
	r.exchange.growPeers(previous, network)
	r.removeOutdatedChanges()
	r.leaseRequests.pool.RemoveRequests(func(validator chain.ValidatorIndex) bool { return !network.KeepsKey(previous, validator) })
	if r.isValidator {
		r.signing.SetNetwork(network)
	}
	r.buildReadIndex()
	if !r.isStarted() {
		// Responses of the old set may be no quorum of the new one.
		r.beginStartup()
	}
}

// keepByKey converts values, which is indexed by the validators of previous, to those of network. New keys get zero values.
func keepByKey[Value any](values []Value, previous, network *chain.Network) []Value {
	kept := make([]Value, network.Validators.Len())
	for index, value := range values {
		if network.KeepsKey(previous, chain.ValidatorIndex(index)) {
			kept[index] = value
		}
	}
	return kept
}

// forgetRetiredKeys removes the headers and the evidence that say nothing about the keys of the current epoch.
func (r *Replica) forgetRetiredKeys() {
	network := r.config.Network
	headers := make([]*chain.Header, r.validators.Len())
	for _, header := range r.highestHeaders {
		if header != nil && network.KeepsKey(network.FindByEra(header.Body.Era), header.Creator) {
			headers[header.Creator] = header
		}
	}
	isRetired := func(evidence *chain.Evidence) bool { return !evidence.AppliesIn(network) }
	for _, evidence := range r.evidence {
		r.retireEvidence(evidence)
	}
	reported := slices.DeleteFunc(slices.Clone(r.evidence[:r.reports.evidenceCount]), isRetired)
	unreported := slices.DeleteFunc(slices.Clone(r.evidence[r.reports.evidenceCount:]), isRetired)
	r.highestHeaders, r.evidence, r.reports.evidenceCount = headers, append(reported, unreported...), len(reported)
}

// skipEarlierEpochs performs step 4 in memory, for a validator whose log is of an earlier epoch. bindLog makes that durable.
func (r *Replica) skipEarlierEpochs() {
	r.retireDAG()
	r.forgetRetiredKeys()
	r.checkpoint, r.isLogOutdated = selectLaterCheckpoint(r.checkpoint, r.config.Epochs.GetCheckpoint()), true
	r.createCore(nil)
}

// allowsRounds reports whether the era of the log can have blocks, under rules that this build implements.
func (r *Replica) allowsRounds() bool { return !r.config.Network.IsHalted && !r.needsUpgrade() }

// reportChainHalt gives StateHalted once the node has the last block of a chain that governance has halted.
func (r *Replica) reportChainHalt(state State, reason string) (State, string) {
	if network := r.config.Network; network.IsHaltedAt(r.getDurableHeight(chain.NetworkThreshold)) {
		return StateHalted, fmt.Sprintf("governance has halted the chain at block %d", network.FirstHeight-1)
	}
	return state, reason
}

// offerTransitionCertificate lets a certificate of the epoch's first era raise the threshold of its transition.
func (r *Replica) offerTransitionCertificate(certificate *chain.Certificate) {
	if err := r.config.Epochs.OfferCertificate(certificate); err != nil && !errors.Is(err, chain.ErrInvalid) {
		r.recordFailure(err)
	}
}
