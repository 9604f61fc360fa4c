package freshness

import (
	"encoding/binary"
	"math"
	"math/rand/v2"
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
	// overdueReadDelay exceeds the age at which a stalled chain takes a node out of service.
	overdueReadDelay = 15 * time.Second
)

// ReadQueue holds the reads that wait for a ReadIndex. Their sequences ascend from 1 in the order of their starts.
type ReadQueue interface {
	// GetPendingRead returns the highest sequence, or 0 if no read waits for ConfirmReads.
	GetPendingRead() uint64
	// ConfirmReads reports that the node holds every transfer that was final when the reads up to sequence began.
	ConfirmReads(sequence uint64)
}

// NoReads is the ReadQueue of a node without clients.
type NoReads struct{}

// GetPendingRead implements ReadQueue.
func (NoReads) GetPendingRead() uint64 { return 0 }

// ConfirmReads implements ReadQueue.
func (NoReads) ConfirmReads(uint64) {}

// ReadIndex confirms a read once the node has the heights that a quorum has stated for nonces drawn after its start.
// That quorum shares an honest validator with the quorum that had voted for any final transfer. It sends
// no request unless a read is pending or the caller asks for a renewal.
type ReadIndex struct {
	config Config
	// collector is nil in an observer.
	collector         *Collector
	renewalCollectors renewalCollectors
	// relay is used in an observer, and in a validator that reaches no quorum.
	relay relay
	// requests are neither confirmed nor expired, oldest first.
	requests     []*sentRequest
	requestCount uint64
	// peerOrder is a permutation of the validators, and peerIndex the element that got the last request.
	peerOrder []int
	peerIndex int
	// requestedSequence is the pending read at the last request. The next request is not before
	// requestAt for a later read, and not before retryAt for the same one.
	requestedSequence  uint64
	requestAt, retryAt time.Duration
	// replaceAt is the earliest time of the next replacement of a peer.
	replaceAt time.Duration
	// evaluatedHeight is the node's height when the requests were last evaluated.
	evaluatedHeight chain.Height
	needsEvaluation bool
	confirmedTime   chain.Timestamp
	// overdueAt is noDeadline unless an observer in service has had a read since its last confirmation.
	overdueAt time.Duration
}

type sentRequest struct {
	nonce    nonce
	peer     transport.PeerID
	sentAt   time.Duration
	wallTime chain.Timestamp
	// readSequence is that of the last read that began before nonce was drawn, or 0.
	readSequence uint64
	// isChecked limits the signature checks to one for each validator.
	isChecked  map[chain.ValidatorIndex]bool
	statements []statement
}

// Step is the input of ReadIndex.Advance.
type Step struct {
	Now      time.Duration
	WallTime chain.Timestamp
	// FinalHeight is the height that reads observe.
	FinalHeight chain.Height
	// NeedsRenewal asks for a later GetConfirmedTime.
	NeedsRenewal bool
	// IsHeightUnreported means that reads do not observe FinalHeight yet, so it only advances GetConfirmedTime.
	IsHeightUnreported bool
	// IsInService means that the node takes transfers.
	IsInService bool
	// HadOverdueRead is HasOverdueRead after the previous step, even if the ReadIndex of an earlier epoch took that step.
	HadOverdueRead bool
}

// NewReadIndex returns the ReadIndex of config.Self.
func NewReadIndex(config Config) *ReadIndex {
	count := config.Network.Validators.Len()
	r := &ReadIndex{config: config, relay: relay{transport: config.Transport}, peerOrder: rand.New(rand.NewPCG(config.Seed, 2)).Perm(count), overdueAt: noDeadline}
	if int(config.Self) < count {
		r.collector = newCollector(config, func(response *message) { r.handleResponse(config.Self, response) })
		r.renewalCollectors = newRenewalCollectors(&config)
	}
	return r
}

// GetConfirmedTime returns the latest wall time for which the node is known to hold every transfer that was final.
func (r *ReadIndex) GetConfirmedTime() chain.Timestamp { return r.confirmedTime }

// HasOverdueRead reports whether an observer in service has confirmed nothing for overdueReadDelay after the start of a read.
// Its requests continue after that read has ended, so the next confirmation needs no client.
func (r *ReadIndex) HasOverdueRead(now time.Duration) bool { return now >= r.overdueAt }

// HandleMessage takes a kind from KindRequest to KindResponse. An error is the fault of peer. Call Advance afterwards.
func (r *ReadIndex) HandleMessage(now time.Duration, peer transport.PeerID, encoded []byte) error {
	received, err := decodeMessage(r.config.Network.Validators, encoded)
	if err != nil {
		return err
	}
	// A validator's request is never relayed, so none can circulate.
	if received.kind == KindRequest && int(peer) >= r.config.Network.Validators.Len() && !r.reachesQuorum() {
		r.relay.waiting.addNonce(peer, received.nonces[0])
	}
	if received.kind == KindResponse {
		r.handleResponse(peer, r.relay.unwrapResponse(peer, received))
	} else if r.collector != nil {
		return r.collector.handleMessage(now, peer, received)
	}
	return nil
}

// handleResponse adds the new valid statements of received to their request.
func (r *ReadIndex) handleResponse(peer transport.PeerID, received *message) {
	index := slices.IndexFunc(r.requests, func(sent *sentRequest) bool {
		return sent.peer == peer && received.coversNonce(sent.nonce)
	})
	if index < 0 {
		return
	}
	sent := r.requests[index]
	statements := slices.DeleteFunc(received.statements, func(each statement) bool {
		wasChecked := sent.isChecked[each.signer]
		sent.isChecked[each.signer] = true
		return wasChecked
	})
	// The node's own Collector has received each statement on the authenticated connection of its signer.
	if peer != r.config.Self {
		statements = r.filterValidStatements(statements, computeDigest(received.nonces))
	}
	sent.statements = append(sent.statements, statements...)
	r.needsEvaluation = r.needsEvaluation || len(statements) != 0
}

func (r *ReadIndex) filterValidStatements(statements []statement, digest chain.Hash) (validStatements []statement) {
	checks := make([]chain.SignatureCheck, len(statements))
	for index := range statements {
		each := &statements[index]
		checks[index] = chain.SignatureCheck{
			Key: &r.config.Network.Validators.Keys[each.signer], Signature: &each.signature,
			Message: each.buildSigningMessage(r.config.Network, digest),
		}
	}
	if r.config.Verifier.VerifyAll(checks) {
		return statements
	}
	for index, each := range statements {
		if r.config.Verifier.VerifyAll(checks[index : index+1]) {
			validStatements = append(validStatements, each)
		}
	}
	return validStatements
}

// Advance sends the due messages and confirms reads. It returns the time at which it must be called again.
func (r *ReadIndex) Advance(step Step) time.Duration {
	deadline, pendingSequence := noDeadline, r.config.Reads.GetPendingRead()
	switch {
	case r.collector == nil && step.HadOverdueRead:
		r.overdueAt = step.Now
	case r.collector != nil || !step.IsInService:
		r.overdueAt = noDeadline
	case pendingSequence != 0:
		r.overdueAt = min(r.overdueAt, step.Now+overdueReadDelay)
	}
	if pendingSequence == 0 && !step.NeedsRenewal && r.overdueAt == noDeadline && r.relay.waiting.isEmpty() {
		r.requests = nil
	} else {
		deadline = r.sendDueRequest(step, pendingSequence)
	}
	if r.collector != nil {
		deadline = min(deadline, r.collector.advanceCollections(step.Now))
	}
	if len(r.requests) == 0 || (!r.needsEvaluation && step.FinalHeight == r.evaluatedHeight) {
		return deadline
	}
	r.evaluatedHeight, r.needsEvaluation = step.FinalHeight, false
	if index := r.findConfirmedRequest(step.FinalHeight); index >= 0 {
		confirmed := r.requests[index]
		r.requests, r.confirmedTime, r.overdueAt = r.requests[index+1:], confirmed.wallTime, noDeadline
		if confirmed.readSequence != 0 && !step.IsHeightUnreported {
			r.config.Reads.ConfirmReads(confirmed.readSequence)
		}
	}
	return deadline
}

// sendDueRequest returns the time of the next request.
func (r *ReadIndex) sendDueRequest(step Step, pendingSequence uint64) time.Duration {
	now, dueAt := step.Now, r.requestAt
	if pendingSequence == r.requestedSequence && r.relay.waiting.isEmpty() {
		dueAt = r.retryAt
	}
	if now < dueAt {
		return dueAt
	}
	r.requests = slices.DeleteFunc(r.requests, func(sent *sentRequest) bool { return now >= sent.sentAt+readRequestLifetime })
	r.replaceOverduePeer(now)
	peer, found, interval := r.selectCollector(now, pendingSequence)
	if found && peer == r.config.Self {
		r.collector.waiting.addNonce(peer, r.addRequest(step, peer, pendingSequence))
	} else if found {
		request := message{kind: KindRequest, nonces: []nonce{r.relay.wrapNonce(now, peer, r.addRequest(step, peer, pendingSequence))}}
		r.config.Transport.Send(peer, transport.LaneLive, request.encodeMessage())
	}
	r.requestedSequence, r.requestAt, r.retryAt = pendingSequence, now+min(interval, r.config.getInterval()), now+max(interval, readRetryInterval)
	return r.retryAt
}

// selectCollector returns the validator that gets the next request, and the least time until the one after it.
func (r *ReadIndex) selectCollector(now time.Duration, pendingSequence uint64) (peer transport.PeerID, found bool, interval time.Duration) {
	interval = r.config.getInterval()
	if pendingSequence == 0 && r.relay.waiting.isEmpty() && r.reachesQuorum() {
		if peer, found = r.renewalCollectors.selectCollector(&r.config, len(r.requests) != 0); found {
			// The request may wait one interval for the next collection.
			return peer, true, 2 * interval
		}
	}
	if r.shouldUseOwnCollector(now) {
		return r.config.Self, true, interval
	}
	peer, found = r.takeNextPeer()
	return peer, found, min(interval, readRetryInterval)
}

// addRequest draws a nonce for the Collector of peer.
func (r *ReadIndex) addRequest(step Step, peer transport.PeerID, readSequence uint64) nonce {
	r.requestCount++
	preimage := binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, r.config.Seed), r.requestCount)
	hash := chain.HashParts(chain.DomainFreshnessNonces, preimage)
	r.requests = append(r.requests, &sentRequest{
		nonce: nonce(hash[:]), peer: peer, sentAt: step.Now, wallTime: step.WallTime, readSequence: readSequence,
		isChecked: map[chain.ValidatorIndex]bool{},
	})
	return nonce(hash[:])
}

// takeNextPeer gives each connected validator its turn.
func (r *ReadIndex) takeNextPeer() (peer transport.PeerID, found bool) {
	for range r.peerOrder {
		r.peerIndex = (r.peerIndex + 1) % len(r.peerOrder)
		if peer = transport.PeerID(r.peerOrder[r.peerIndex]); r.config.isConnected(peer) {
			return peer, true
		}
	}
	return 0, false
}

// replaceOverduePeer makes an observer search for peers that together reach a quorum.
func (r *ReadIndex) replaceOverduePeer(now time.Duration) {
	if r.collector != nil || len(r.requests) == 0 || now < max(r.replaceAt, r.requests[0].sentAt+readReplacementDelay) {
		return
	}
	r.replaceAt = now + readReplacementInterval
	if r.findConfirmedRequest(math.MaxUint64) < 0 {
		r.config.ReplacePeer(r.requests[len(r.requests)-1].peer)
	}
}

// shouldUseOwnCollector is true in a validator that reaches a quorum. While a
// request is overdue, the own Collector alternates with those of the peers.
func (r *ReadIndex) shouldUseOwnCollector(now time.Duration) bool {
	if r.collector == nil || !r.relay.waiting.isEmpty() {
		return false
	}
	if len(r.requests) != 0 && now >= r.requests[0].sentAt+r.config.getInterval()+readRetryInterval {
		return r.requests[len(r.requests)-1].peer != r.config.Self
	}
	return r.reachesQuorum()
}

// reachesQuorum reports whether the node is a validator that forms a quorum with its connected peers.
func (r *ReadIndex) reachesQuorum() bool {
	if r.collector == nil {
		return false
	}
	validators := r.config.Network.Validators
	reachedWeight := validators.Weights[r.config.Self]
	for index, weight := range validators.Weights {
		if peer := transport.PeerID(index); r.config.isConnected(peer) && !r.config.IsStandbyAt(peer) && !r.config.ReachesOnlyStandby(peer) {
			reachedWeight += weight
		}
	}
	return validators.IsQuorum(reachedWeight)
}

// findConfirmedRequest returns the index of the last request from which on a quorum of one era has stated
// at most finalHeight, or -1.
func (r *ReadIndex) findConfirmedRequest(finalHeight chain.Height) int {
	type eraSigner struct {
		era    chain.Era
		signer chain.ValidatorIndex
	}
	validators, weights, isCounted := r.config.Network.Validators, map[chain.Era]chain.Weight{}, map[eraSigner]bool{}
	for index, sent := range slices.Backward(r.requests) {
		for _, each := range sent.statements {
			if key := (eraSigner{each.Era, each.signer}); each.Height <= finalHeight && each.Era >= r.config.Network.FirstEra && !isCounted[key] {
				isCounted[key] = true
				if weights[each.Era] += validators.Weights[each.signer]; validators.IsQuorum(weights[each.Era]) {
					return index
				}
			}
		}
	}
	return -1
}
