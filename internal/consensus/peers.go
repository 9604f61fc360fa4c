package consensus

import (
	"math/rand/v2"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/consensus/admission"
	"github.com/bulrush-network/bulrush/internal/consensus/wire"
	"github.com/bulrush-network/bulrush/internal/peer/requester"
	"github.com/bulrush-network/bulrush/internal/peer/tokenbucket"
	"github.com/bulrush-network/bulrush/internal/peer/transport"
)

const (
	minRequestTimeout = 100 * time.Millisecond
	// minEndorsementTimeout is longer, because that request goes to every peer and only a loss needs a repeat.
	minEndorsementTimeout = 250 * time.Millisecond
	maxRequestTimeout     = 4 * time.Second
	// maxRequestBackoff bounds the time from the end of a fault to the next request.
	maxRequestBackoff = 500 * time.Millisecond
	// maxOwnUnitRequests and maxPayloadRequests limit the requests in flight.
	maxOwnUnitRequests = 128
	maxPayloadRequests = 64
	// maxPayloadRequestsPerPeer must not exceed the length of a peer's response queue.
	maxPayloadRequestsPerPeer = 16
	// maxEndorsementRequestsPerPeer allows for a window and several pages of tips.
	maxEndorsementRequestsPerPeer = 4
	// These limit Peers.NegativeResponses, in messages and messages per second.
	negativeResponseBurst, negativeResponseRate = 64, 32
)

// singleKey is the key of a requester that has one request at a time.
type singleKey struct{}

type endorsementKey struct {
	collection *collection
	peer       chain.ValidatorIndex
}

// Peers holds the work budgets and the requesters of a validator. Their records of the peers outlive the era.
type Peers struct {
	Work *admission.WorkBudget
	// NegativeResponses limits the empty responses and refusals to the payload requests of all peers. Sending one
	// costs twice as much as receiving the request, and only spares an honest peer a timeout.
	NegativeResponses tokenbucket.Bucket
	// Payloads is keyed by block id. The caller of the core uses it.
	Payloads *requester.Requester[chain.Hash]

	units, evidence *requester.Requester[singleKey]
	// ownUnits is keyed by the validator whose own units are requested.
	ownUnits     *requester.Requester[chain.ValidatorIndex]
	endorsements *requester.Requester[endorsementKey]
	// hasRefusal is set from the refusal of a unit request until the core has replaced that request.
	hasRefusal bool
}

// NewPeers returns the state of a validator that has sent no request. isConnected is false for the validator itself.
func NewPeers(validators *chain.ValidatorSet, isConnected func(chain.ValidatorIndex) bool, random *rand.Rand) *Peers {
	buildConfig := func(maxInFlight, maxInFlightPerPeer int, minTimeout time.Duration) requester.Config {
		return requester.Config{
			Weights: validators.Weights, Random: random,
			IsUsable:    func(peer transport.PeerID) bool { return isConnected(chain.ValidatorIndex(peer)) },
			MaxInFlight: maxInFlight, MaxInFlightPerPeer: maxInFlightPerPeer,
			MinTimeout: minTimeout, MaxTimeout: maxRequestTimeout, MaxBackoff: maxRequestBackoff,
			HalvesStaleTimeout: true,
		}
	}
	return &Peers{
		Work:              admission.NewWorkBudget(validators),
		NegativeResponses: tokenbucket.New(negativeResponseRate, negativeResponseBurst),
		Payloads: requester.New[chain.Hash](buildConfig(
			maxPayloadRequests, maxPayloadRequestsPerPeer, minRequestTimeout)),
		units:    requester.New[singleKey](buildConfig(1, 1, minRequestTimeout)),
		evidence: requester.New[singleKey](buildConfig(1, 1, minRequestTimeout)),
		ownUnits: requester.New[chain.ValidatorIndex](buildConfig(maxOwnUnitRequests, 1, minRequestTimeout)),
		endorsements: requester.New[endorsementKey](buildConfig(
			maxEndorsementRequestsPerPeer*validators.Len(), maxEndorsementRequestsPerPeer, minEndorsementTimeout)),
	}
}

// ResetPeer records a new connection to validator.
func (p *Peers) ResetPeer(validator chain.ValidatorIndex) {
	peer := transport.PeerID(validator)
	p.Payloads.ResetPeer(peer)
	p.units.ResetPeer(peer)
	p.evidence.ResetPeer(peer)
	p.ownUnits.ResetPeer(peer)
	p.endorsements.ResetPeer(peer)
}

// SetPageTime gives the time that a full page of units takes, or 0. A request
// that is repeated sooner adds a copy of its response to a link that is already full.
func (p *Peers) SetPageTime(pageTime time.Duration) {
	p.units.SetMinTimeout(2 * pageTime)
	p.Payloads.SetMinTimeout(2 * pageTime)
}

// RecordRefusal ends the requests of one kind to validator, and keeps further ones from it for the stated time.
func (p *Peers) RecordRefusal(now time.Duration, validator chain.ValidatorIndex, refusal *wire.Refusal) {
	peer := transport.PeerID(validator)
	switch refusal.RequestKind {
	case wire.KindPayloadRequest:
		p.Payloads.RecordRefusals(now, peer, refusal.RetryAfter)
	case wire.KindEvidenceRequest:
		p.evidence.RecordRefusals(now, peer, refusal.RetryAfter)
	case wire.KindUnitRequest:
		p.hasRefusal = p.hasRefusal || p.awaitsUnits(validator, false) || p.awaitsUnits(validator, true)
		p.units.RecordRefusals(now, peer, refusal.RetryAfter)
		p.ownUnits.RecordRefusals(now, peer, refusal.RetryAfter)
	}
}

func (p *Peers) awaitsUnits(validator chain.ValidatorIndex, isOwnUnits bool) bool {
	if isOwnUnits {
		return p.ownUnits.IsAwaited(validator, transport.PeerID(validator))
	}
	return p.units.IsAwaited(singleKey{}, transport.PeerID(validator))
}

// peerState is what one era's core keeps of one peer.
type peerState struct {
	// unitRequest and evidenceRequest are its last requests without a response, or nil.
	unitRequest     *unitRequest
	evidenceRequest *wire.EvidenceRequest
	// deferredTips and deferredWindow are its last requests that this node cannot endorse yet, or nil.
	deferredTips   *wire.TipRequest
	deferredWindow *wire.WindowRequest
	// offer is its response that waits for the endorsement of its tips, or nil.
	offer *wire.UnitResponse
	// hasConflictingTips is set once it is known to have signed two tips for one equivocator and page.
	hasConflictingTips bool
	// hasServedUnprovenForks is set once a response of it has broken rule A1.
	hasServedUnprovenForks bool
	// unitResponseDeadline is the timeout of the last unit request to it, or 0 after a response. Until then it gets no request
	// of the other kind: it stores only one, and a bomb would cost one page for each.
	unitResponseDeadline time.Duration
	// claimsEvidenceUntil is the end of the period in which it counts as a holder of missing evidence.
	claimsEvidenceUntil time.Duration
	// accusedUntil is the end of the period in which the evidence against it is requested.
	accusedUntil time.Duration
	// statedEquivocatorCount is the number of equivocators in the last unit request to it.
	statedEquivocatorCount int
	// nextBundleSlot is the lowest slot of a bundle of it that is still expected.
	nextBundleSlot chain.Slot
	// awaitedRoundCount is one above the last round that it has led with an awaited bundle, or 0.
	awaitedRoundCount chain.Round
	// refundedSequence is its last unit whose cost was refunded, in message number refundedMessage.
	refundedMessage  uint64
	refundedSequence uint32
}

// initializePeers closes the requests of the previous era.
func (c *Core) initializePeers() {
	c.peers = make([]peerState, c.validators.Len())
	c.fetchAt = NoDeadline
	peers := c.config.Peers
	peers.units.RemoveRequest(singleKey{})
	peers.evidence.RemoveRequest(singleKey{})
	peers.ownUnits.RemoveRequests(func(chain.ValidatorIndex) bool { return true })
	peers.endorsements.RemoveRequests(func(endorsementKey) bool { return true })
}

// resumeFetch makes use of a new connection, if a fetch is in progress.
func (c *Core) resumeFetch() {
	if c.fetchAt != NoDeadline {
		c.fetchAt = c.now
	}
}
