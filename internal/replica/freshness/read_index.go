package freshness

import (
	"maps"
	"math"
	"slices"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/peer/transport"
)

const (
	// readRetryInterval is the least time between two requests for the same read.
	readRetryInterval = 500 * time.Millisecond
	// readRequestLifetime covers the timeout of a read.
	readRequestLifetime = 30 * time.Second
	// An observer replaces one peer per readReplacementInterval once no quorum has responded for readReplacementDelay.
	readReplacementDelay, readReplacementInterval = 5 * time.Second, 2 * time.Second
)

// ReadQueue holds the reads that wait for a ReadIndex. Their sequences ascend from 1 in the order of their starts.
type ReadQueue interface {
	// GetPendingRead returns the highest sequence, or 0 if no read waits for ConfirmReads.
	GetPendingRead() uint64
	// ConfirmReads reports that the node holds every transfer that was final when the reads up to sequence began.
	ConfirmReads(sequence uint64)
}

// ReadIndex confirms a read once the node has the heights that a quorum has stated for nonces drawn after its start.
// That quorum shares an honest validator with the quorum that had voted for any final transfer. It sends
// no request unless a read is pending.
//
// Validators of earlier releases sign nothing, so their weight counts as if they had stated height 0.
type ReadIndex struct {
	requester
	// reads may be nil, and collector is nil in an observer.
	reads     ReadQueue
	collector *Collector
	// requestedSequence is the pending read at the last request. The next request is not before
	// requestAt for a later read, and not before retryAt for the same one.
	requestedSequence  uint64
	requestAt, retryAt time.Duration
	// replaceAt is the earliest time of the next replacement of a peer.
	replaceAt time.Duration
	// evaluatedHeight is the node's height when the requests were last evaluated.
	evaluatedHeight chain.Height
	needsEvaluation bool
}

// NewReadIndex returns the ReadIndex of config.Self. config.GetHeight must return a height
// above which the validator has voted for no transfer. config.GetLag is not used.
func NewReadIndex(config Config, reads ReadQueue) *ReadIndex {
	config.isReadIndex, config.GetLag = true, func() time.Duration { return 0 }
	count := config.Network.Validators.Len()
	r := &ReadIndex{requester: newRequester(config), reads: reads}
	if int(config.Self) < count {
		r.collector = NewCollector(config)
		r.collector.handleOwnResponse = func(response *message) { r.handleResponse(config.Self, response) }
	}
	return r
}

// HandleMessage takes a kind from FirstReadIndexKind to LastReadIndexKind. An error is the fault of peer. Call Advance afterwards.
func (r *ReadIndex) HandleMessage(now time.Duration, peer transport.PeerID, encoded []byte) error {
	if encoded[0] != LastReadIndexKind {
		if r.collector == nil {
			return nil
		}
		return r.collector.HandleMessage(now, peer, encoded)
	}
	response, err := decodeMessage(r.config.Network.Validators, encoded)
	if err == nil {
		r.handleResponse(peer, response)
	}
	return err
}

func (r *ReadIndex) handleResponse(peer transport.PeerID, response *message) {
	if len(r.acceptStatements(peer, response)) != 0 {
		r.needsEvaluation = true
	}
}

// Advance sends the due messages and confirms reads, given the finalHeight that
// reads observe. It returns the time at which it must be called again.
func (r *ReadIndex) Advance(now time.Duration, finalHeight chain.Height) time.Duration {
	deadline := noDeadline
	var pendingSequence uint64
	if r.reads != nil {
		pendingSequence = r.reads.GetPendingRead()
	}
	if pendingSequence == 0 {
		r.requests = nil
	} else {
		deadline = r.sendDueRequest(now, pendingSequence)
	}
	if r.collector != nil {
		deadline = min(deadline, r.collector.Advance(now))
	}
	if pendingSequence != 0 && (r.needsEvaluation || finalHeight != r.evaluatedHeight) {
		r.evaluatedHeight, r.needsEvaluation = finalHeight, false
		if sequence := r.findConfirmedSequence(finalHeight, pendingSequence); sequence != 0 {
			r.requests = slices.DeleteFunc(r.requests, func(sent *sentRequest) bool { return sent.readSequence <= sequence })
			r.reads.ConfirmReads(sequence)
		}
	}
	return deadline
}

// sendDueRequest returns the time of the next request.
func (r *ReadIndex) sendDueRequest(now time.Duration, pendingSequence uint64) time.Duration {
	dueAt := r.requestAt
	if pendingSequence == r.requestedSequence {
		dueAt = r.retryAt
	}
	if now < dueAt {
		return dueAt
	}
	r.requests = slices.DeleteFunc(r.requests, func(sent *sentRequest) bool { return now >= sent.sentAt+readRequestLifetime })
	r.replaceOverduePeer(now, pendingSequence)
	interval := r.config.getInterval()
	var sent *sentRequest
	if r.shouldUseOwnCollector(now) {
		sent = r.addRequest(now, r.config.Self)
		r.collector.queueNonce(r.config.Self, sent.nonce)
	} else {
		sent, interval = r.sendRequest(now), min(interval, readRetryInterval)
	}
	if sent != nil {
		sent.readSequence = pendingSequence
	}
	r.requestedSequence, r.needsEvaluation = pendingSequence, true
	r.requestAt, r.retryAt = now+interval, now+max(interval, readRetryInterval)
	return r.retryAt
}

// replaceOverduePeer makes an observer search for peers that together reach a quorum.
func (r *ReadIndex) replaceOverduePeer(now time.Duration, pendingSequence uint64) {
	if r.collector != nil || r.config.ReplacePeer == nil || len(r.requests) == 0 || now < max(r.replaceAt, r.requests[0].sentAt+readReplacementDelay) {
		return
	}
	r.replaceAt = now + readReplacementInterval
	if r.findConfirmedSequence(math.MaxUint64, pendingSequence) == 0 {
		r.config.ReplacePeer(r.requests[len(r.requests)-1].peer)
	}
}

// shouldUseOwnCollector is true in a validator that is connected to a quorum. While a
// request is overdue, the own Collector alternates with those of the peers.
func (r *ReadIndex) shouldUseOwnCollector(now time.Duration) bool {
	if r.collector == nil {
		return false
	}
	if len(r.requests) != 0 && now >= r.requests[0].sentAt+r.config.getInterval()+readRetryInterval {
		return r.requests[len(r.requests)-1].peer != r.config.Self
	}
	return r.reachesQuorum()
}

// reachesQuorum reports whether the node is a validator that forms a quorum with its connected peers.
func (r *ReadIndex) reachesQuorum() bool {
	validators := r.config.Network.Validators
	connectedWeight, _ := r.config.sumConnectedWeight()
	return r.collector != nil && validators.IsQuorum(connectedWeight+validators.Weights[r.config.Self])
}

// findConfirmedSequence returns the highest read sequence after whose start a quorum has stated at most finalHeight, or 0.
func (r *ReadIndex) findConfirmedSequence(finalHeight chain.Height, pendingSequence uint64) uint64 {
	validators := r.config.Network.Validators
	statedWeights := make([]chain.Weight, validators.Len())
	unsupportedWeight := r.estimateUnsupportedWeight(statedWeights)
	if validators.IsQuorum(unsupportedWeight) {
		return pendingSequence
	}
	var weight chain.Weight
	isCounted := make([]bool, validators.Len())
	for _, sent := range slices.Backward(r.requests) {
		for _, each := range sent.statements {
			statedWeights[each.signer] = each.unsupportedWeight
			if each.height <= finalHeight && !isCounted[each.signer] {
				isCounted[each.signer], weight = true, weight+validators.Weights[each.signer]
			}
		}
		if slices.Max(statedWeights) != 0 {
			unsupportedWeight = r.estimateUnsupportedWeight(statedWeights)
		}
		if validators.IsQuorum(min(weight+unsupportedWeight, validators.TotalWeight)) {
			return sent.readSequence
		}
	}
	return 0
}

// estimateUnsupportedWeight returns the weight of the running validators of earlier releases. A node that is connected
// to no quorum takes the highest value that half of its peers' weight states. A peer of such a release states the total weight.
// statedWeights has, by validator, the unsupportedWeight of a statement from after the start of the read.
func (r *ReadIndex) estimateUnsupportedWeight(statedWeights []chain.Weight) chain.Weight {
	validators := r.config.Network.Validators
	connectedWeight, unsupportedWeight := r.config.sumConnectedWeight()
	if r.reachesQuorum() {
		return unsupportedWeight
	}
	peerWeightsByValue := map[chain.Weight]chain.Weight{}
	for index, statedWeight := range statedWeights {
		if peer := transport.PeerID(index); r.config.isConnected(peer) {
			if r.config.lacksSupport(peer) {
				statedWeight = validators.TotalWeight
			}
			peerWeightsByValue[min(statedWeight, validators.TotalWeight)] += validators.Weights[index]
		}
	}
	var peerWeight chain.Weight
	for _, statedWeight := range slices.Backward(slices.Sorted(maps.Keys(peerWeightsByValue))) {
		if peerWeight += peerWeightsByValue[statedWeight]; 2*peerWeight >= connectedWeight {
			return max(statedWeight, unsupportedWeight)
		}
	}
	return 0
}
