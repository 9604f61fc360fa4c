package replica

import (
	"fmt"
	"slices"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/consensus"
	"github.com/bulrush-network/bulrush/internal/consensus/wire"
	"github.com/bulrush-network/bulrush/internal/peer/requester"
	"github.com/bulrush-network/bulrush/internal/peer/scheduler"
	"github.com/bulrush-network/bulrush/internal/peer/transport"
)

const (
	// One peer's budget for messages of the next era is maxFutureMessages, and an equal share of sharedFutureBytes,
	// but at least minFutureBytes. The first proposal of an era can overtake the checkpoint.
	maxFutureMessages = 4
	minFutureBytes    = 192 << 10
	sharedFutureBytes = 16 << 20
	// These bound the timeout of a checkpoint request.
	minCheckpointTimeout, maxCheckpointTimeout = 100 * time.Millisecond, time.Second
	// checkpointRepeatInterval is the shortest time between two copies of one checkpoint on one connection. A peer
	// repeats its request until the response arrives, so further copies would keep a full send queue from draining.
	checkpointRepeatInterval = 2 * time.Second
)

// eraNoticeInterval is the least time between two notices that tell one peer of the same later era. Notices draw on
// that peer's budget for control responses, and its smallest share pays for one in this interval.
const eraNoticeInterval = 250 * time.Millisecond

// servedCheckpoint is the last checkpoint that was sent to a peer.
type servedCheckpoint struct {
	era      chain.Era
	repeatAt time.Duration
	// noticeEra is the era of the last notice, and noticeAt the earliest time of its repetition.
	noticeEra chain.Era
	noticeAt  time.Duration
}

type futureMessages struct {
	messages [][]byte
	bytes    int
}

// addMessage keeps encoded, unless that exceeds maxCount or one peer's share of the bytes.
func (f *futureMessages) addMessage(encoded []byte, maxCount, validatorCount int) {
	if len(f.messages) < maxCount && f.bytes+len(encoded) <= max(minFutureBytes, sharedFutureBytes/validatorCount) {
		f.messages, f.bytes = append(f.messages, encoded), f.bytes+len(encoded)
	}
}

type eraState struct {
	futureMessages    []futureMessages
	servedCheckpoints []servedCheckpoint
	// target is the latest verified checkpoint that catch-up must reach, or nil.
	target *chain.Checkpoint
	// peersAhead have claimed a later era than the proven one since they last got a checkpoint request.
	peersAhead         []chain.ValidatorIndex
	checkpointRequests *requester.Requester[struct{}]
	storage            eraStorageState
}

func (r *Replica) newCheckpointRequester() *requester.Requester[struct{}] {
	return requester.New[struct{}](requester.Config{
		Weights: r.validators.Weights, IsUsable: r.config.Transport.IsConnected, Random: r.random,
		MaxInFlight: 1, MaxInFlightPerPeer: 1, MinTimeout: minCheckpointTimeout, MaxTimeout: maxCheckpointTimeout,
		MaxBackoff: 2 * minCheckpointTimeout,
	})
}

func getEraAfter(checkpoint *chain.Checkpoint) chain.Era {
	if checkpoint == nil {
		return 0
	}
	return checkpoint.Block.Era + 1
}

func selectLaterCheckpoint(first, second *chain.Checkpoint) *chain.Checkpoint {
	if getEraAfter(first) >= getEraAfter(second) {
		return first
	}
	return second
}

func (r *Replica) getStoreEra() chain.Era { return getEraAfter(r.config.Store.GetLatestCheckpoint()) }

// getDurableCheckpoint returns the store's checkpoint, or the log's if the store
// lacks it.
func (r *Replica) getDurableCheckpoint() *chain.Checkpoint {
	return selectLaterCheckpoint(r.config.Store.GetLatestCheckpoint(), r.checkpoint)
}

// getProvenCheckpoint returns the latest verified checkpoint, which may be the target of catch-up. Hostile
// validators can complete a checkpoint for one node alone, and no honest peer serves its blocks before it holds it too.
func (r *Replica) getProvenCheckpoint() *chain.Checkpoint {
	return selectLaterCheckpoint(r.getDurableCheckpoint(), r.eraChange.target)
}

// getProvenEra returns the highest era for which this node has verified a checkpoint.
func (r *Replica) getProvenEra() chain.Era {
	return max(r.getStoreEra(), r.era, getEraAfter(r.eraChange.target))
}

// createCore replaces the core by an empty one for the era after r.checkpoint.
// previous is the core of the era before if it ran to that era's end, or nil.
func (r *Replica) createCore(previous *consensus.Core) {
	start := r.config.Network.GetEraStart(r.checkpoint)
	r.era, r.isRunning, r.inbox = start.Era, false, nil
	r.payloads = payloadState{entries: map[chain.Hash]*payloadEntry{}, unstored: map[chain.Hash][]byte{}}
	config := consensus.Config{
		HasSparseLinks: func() bool { return r.links.areSparse },
		Network:        r.config.Network, Start: start, Self: r.self, Threshold: r.config.Threshold, Timing: r.config.Timing,
		Host: host{r}, Logger: r.config.Logger.With("era", start.Era), Evidence: r.evidence,
		Random: r.random, Estimator: r.estimator, Peers: r.peers, Counters: &r.counters.Counters,
	}
	if network := r.config.Network.FindByEra(start.Era); network != r.config.Network {
		// Only the replay of a log of an earlier epoch gets here.
		config.Network = network
		config.Evidence = slices.DeleteFunc(slices.Clone(r.evidence), func(evidence *chain.Evidence) bool { return !evidence.AppliesIn(network) })
		config.Self, _ = network.Validators.FindIndex(r.loggedKey)
	}
	if previous != nil {
		config.Handover = previous.GetHandover()
	}
	config.Signer = r.getSigner()
	r.core = consensus.New(config)
}

// needsUpgrade reports whether the era of the log has rules that this build does not implement.
func (r *Replica) needsUpgrade() bool {
	return r.checkpoint != nil && r.checkpoint.Block.GetNextRules() > chain.LatestRulesVersion
}

// resumeCore starts the core once the start-up query and catch-up are complete.
func (r *Replica) resumeCore() {
	if r.err != nil || r.isRunning || !r.isStarted() || r.catchUp.IsActive() {
		return
	}
	// A chain without further rounds still serves the blocks that this node lacks.
	if r.getStoreEra() < r.era {
		r.startCatchUp(r.checkpoint)
		return
	}
	if !r.allowsRounds() || !r.settleAmbiguousBlocks() {
		return
	}
	// The blocks that catch-up appended are in no log record.
	if err := r.config.Store.Sync(); err != nil {
		r.recordFailure(fmt.Errorf("sync the block store: %w", err))
	} else if r.getStoreEra() > r.era {
		r.startEra(r.config.Store.GetLatestCheckpoint(), false)
	} else {
		r.beginCore(false)
	}
}

func (r *Replica) beginCore(isSynchronized bool) {
	r.isRunning = true
	r.blockBannedValidators(r.core.GetDAG().Start.Standings)
	r.core.Begin(r.now, r.config.Store.GetLastCommit(), isSynchronized)
	for index, waiting := range r.eraChange.futureMessages {
		r.eraChange.futureMessages[index] = futureMessages{}
		for _, encoded := range waiting.messages {
			r.handleValidatorMessage(chain.ValidatorIndex(index), encoded)
		}
	}
}

func (r *Replica) blockBannedValidators(standings []chain.Standing) {
	for index, standing := range standings {
		if standing.Banned {
			r.blockValidator(chain.ValidatorIndex(index))
		}
	}
}

// startEra begins the era after checkpoint.
func (r *Replica) startEra(checkpoint *chain.Checkpoint, isSynchronized bool) {
	if r.rotateEra(checkpoint, isSynchronized); r.err == nil {
		r.cancelCheckpointRequest()
		if r.allowsRounds() {
			r.beginCore(isSynchronized)
		}
	}
}

// rotateEra deletes the old DAG from memory and disk, keeps what outlives it, and creates the core of the era after checkpoint.
func (r *Replica) rotateEra(checkpoint *chain.Checkpoint, isSynchronized bool) {
	var previous *consensus.Core
	if isSynchronized {
		previous = r.core
	}
	r.checkSigners(checkpoint.Certificate)
	r.retireDAG()
	if !r.hasLaterEpoch() || checkpoint.Block.Height <= r.config.Store.GetLastCommit().Height {
		r.raiseCertified(checkpoint.Certificate)
	}
	if r.checkpoint = checkpoint; r.hasLaterEpoch() {
		r.replaceNetwork()
	}
	start := r.config.Network.GetEraStart(checkpoint)
	r.signing.EnterEra(r.now, start)
	r.startEraLog(previous)
	// Even after a failure, the core must be of the replica's validator set.
	if r.createCore(previous); r.err != nil {
		return
	}
	r.counters.Eras++
	r.config.Logger.Info("started era", "era", getEraAfter(checkpoint), "height", checkpoint.Block.Height,
		"rules_version", start.Rules)
	r.announceLeases(start)
	r.advanceSigning()
}

// retireDAG takes what outlives the era from its core.
func (r *Replica) retireDAG() {
	graph := r.core.GetDAG()
	for validator := range chain.ValidatorIndex(graph.Validators.Len()) {
		if latest := graph.GetLatest(validator); latest != nil {
			r.highestHeaders[validator] = new(latest.Header)
		}
		r.peakForks[validator] = max(r.peakForks[validator], graph.CountForks(validator))
	}
	for _, evidence := range r.core.ListEvidence() {
		if r.isNewAndAuthentic(evidence) {
			r.addEvidence(evidence)
		}
	}
	r.noteHalt()
}

// admitEra reports whether the core takes a message of era now. It keeps a few
// messages of the next era, and tells a sender in an earlier era that it is behind.
func (r *Replica) admitEra(peer chain.ValidatorIndex, era chain.Era, kind wire.Kind, encoded []byte) bool {
	if era >= r.era && kind == wire.KindUnits {
		r.subscription.pausedUntil[peer] = 0
	}
	switch served := &r.eraChange.servedCheckpoints[peer]; {
	case era > r.era:
		r.notePeerEra(peer, era)
		if r.isRunning && era == r.era+1 {
			r.eraChange.futureMessages[peer].addMessage(encoded, maxFutureMessages, r.validators.Len())
		}
	case r.now < served.noticeAt && served.noticeEra == r.getProvenEra():
	case era < r.getProvenEra() && (kind == wire.KindUnits || kind == wire.KindUnitRequest):
		served.noticeEra, served.noticeAt = r.getProvenEra(), r.now+eraNoticeInterval
		// The envelope's era tells peer that it is behind. It requests the checkpoint unless it completes it itself.
		r.enqueueResponse(peer, scheduler.ClassControl, func(int) ([]byte, int) {
			return wire.Encode(r.getProvenEra(), &wire.CheckpointRequest{}), 0
		})
	}
	return era == r.era && r.isRunning
}

// notePeerEra schedules a checkpoint request if peer claims an era that is not proven.
func (r *Replica) notePeerEra(peer chain.ValidatorIndex, era chain.Era) {
	if era <= r.getProvenEra() || r.standby.isActive || slices.Contains(r.eraChange.peersAhead, peer) {
		return
	}
	// A running node normally completes the checkpoint itself, from a bundle that is in transit.
	requestAt := r.now
	if r.isRunning && era == r.era+1 {
		requestAt += r.eraChange.checkpointRequests.GetTimeout()
	}
	r.eraChange.checkpointRequests.AddRequest(struct{}{}, requestAt)
	r.eraChange.peersAhead = append(r.eraChange.peersAhead, peer)
}

func (r *Replica) requestCheckpoint() {
	if r.err != nil || len(r.eraChange.peersAhead) == 0 {
		return
	}
	due, deadline := r.eraChange.checkpointRequests.TakeDueRequests(r.now, func(_ struct{}, peer transport.PeerID) requester.Rank {
		if slices.Contains(r.eraChange.peersAhead, chain.ValidatorIndex(peer)) {
			return requester.RankOther
		}
		return requester.RankExcluded
	})
	r.deadline = min(r.deadline, deadline)
	for _, request := range due {
		peer := chain.ValidatorIndex(request.Peer)
		r.sendMessage(peer, r.getProvenEra(), &wire.CheckpointRequest{})
		r.eraChange.peersAhead = slices.DeleteFunc(r.eraChange.peersAhead, func(other chain.ValidatorIndex) bool { return other == peer })
	}
}

func (r *Replica) cancelCheckpointRequest() {
	r.eraChange.peersAhead = nil
	r.eraChange.checkpointRequests.RemoveRequest(struct{}{})
}

func (r *Replica) serveCheckpoint(peer chain.ValidatorIndex, peerEra chain.Era) {
	r.notePeerEra(peer, peerEra)
	checkpoint, served := r.getProvenCheckpoint(), &r.eraChange.servedCheckpoints[peer]
	if peerEra < getEraAfter(checkpoint) && (checkpoint.Block.Era != served.era || r.now >= served.repeatAt) {
		r.serveRequest(peer, func() wire.Message {
			served.era, served.repeatAt = checkpoint.Block.Era, r.now+checkpointRepeatInterval
			return &wire.Checkpoint{Checkpoint: checkpoint}
		})
	}
}

func (r *Replica) handleCheckpoint(peer chain.ValidatorIndex, checkpoint *chain.Checkpoint) {
	if getEraAfter(checkpoint) <= r.getProvenEra() || !r.chargeWork(peer, len(checkpoint.Certificate.Headers)) {
		return
	}
	// An honest peer states a later epoch before it sends a checkpoint of it.
	if err := r.config.Network.VerifyCheckpoint(checkpoint, r.config.Verifier); err != nil {
		r.penalizePeer(transport.PeerID(peer), err)
		return
	}
	r.eraChange.checkpointRequests.RecordResponse(r.now, struct{}{}, transport.PeerID(peer), requester.OutcomeComplete)
	r.adoptCheckpoint(checkpoint)
}

// adoptCheckpoint leaves the era for the one after the verified checkpoint.
func (r *Replica) adoptCheckpoint(checkpoint *chain.Checkpoint) {
	r.drainStages()
	r.cancelCheckpointRequest()
	// A validator that has missed a ban is the only one that the equivocator can still reach, and would serve it throughout its catch-up.
	// The standings after an epoch's last block are those of another set.
	if !checkpoint.Block.IsLastOfEpoch() {
		r.blockBannedValidators(checkpoint.Block.NextStandings)
	}
	if r.isRunning && r.config.Store.GetLastCommit() == checkpoint.Certificate.Commit {
		r.skipEraEnd(checkpoint)
	} else {
		r.startCatchUp(checkpoint)
	}
}

// startCatchUp stops the core and fetches certified blocks up to at least target, which may be nil.
func (r *Replica) startCatchUp(target *chain.Checkpoint) {
	r.drainStages()
	if !r.catchUp.IsActive() {
		r.counters.CatchUps++
	}
	r.discardAmbiguousBlocks(target)
	r.restoreCheckpoint()
	r.isRunning, r.inbox, r.eraChange.target = false, nil, target
	clear(r.eraChange.futureMessages)
	r.catchUp.Start(r.now, target)
	r.deadline = r.now
}
