package replica

import (
	"encoding/binary"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/chain/codec"
	"github.com/bulrush-network/bulrush/internal/consensus/wire"
	"github.com/bulrush-network/bulrush/internal/peer/tokenbucket"
	"github.com/bulrush-network/bulrush/internal/peer/transport"
)

// A validator that lacks responses to its start-up query, its registration or its inventory request repeats
// the request through a connected validator. The source signs each message, so the relay can only drop or delay it.
//
//	KindRelayedMessage (1) signature (64) source (2) target (2) nonce (8) request time (8) inner message
//
// The nonce and the time are the requester's, and the response repeats them.
const (
	// KindRelayedMessage is the first byte of such a request or response.
	KindRelayedMessage = transport.FirstOptionalKind + 40

	// relayInterval is the time for direct responses, and the time between two series of relayed requests.
	relayInterval = time.Second
	// maxRelayedRequestCount limits the requests of one kind in a series.
	maxRelayedRequestCount = 32
	// movedHomeRelayDuration is the time for which a moved home relays its registration to every missing peer.
	movedHomeRelayDuration = 30 * time.Second
	// maxRelayedResponseAge limits the time from a request to its response.
	maxRelayedResponseAge = 10 * time.Second
	// maxRelayedBaseBytes and binary.MaxVarintLen32 for each validator limit the size of an inner message.
	maxRelayedBaseBytes = 1 << 10

	// Each budget of a peer has totalRelayRate messages a second divided by the validator count, and at least minRelayRate.
	totalRelayRate, minRelayRate, relayBurst = 2400, 8, 32
	// A sender of at most reservedRelayRate messages a second may overdraw a shared budget, up to maxRelayDeficit for all senders.
	reservedRelayRate, maxRelayDeficit = 3, 32
	// The last relayShareBurst messages of that deficit also charge the sender's equal share of the budget's rate.
	relayShareBurst = 16
)

// relayedMessage is a decoded message of KindRelayedMessage.
type relayedMessage struct {
	signature      chain.Signature
	source, target chain.ValidatorIndex
	nonce          uint64
	requestedAt    time.Duration
	inner          []byte
	// relay is the peer that has delivered the message. It is not encoded.
	relay chain.ValidatorIndex
	// returnRoute is the route of the response to a routedProbe, and otherwise nil. It is not encoded.
	returnRoute []chain.ValidatorIndex
}

// relayRole selects one of a peer's budgets.
type relayRole int

const (
	// roleForwardedSource and roleForwardedTarget limit what this node forwards.
	roleForwardedSource relayRole = iota
	roleForwardedTarget
	// roleDeliveringRelay limits the signature checks, and roleRequester the responses.
	roleDeliveringRelay
	roleRequester
	// rolePreviousHop and roleNextHop limit the routed probes that this node handles and sends.
	rolePreviousHop
	roleNextHop
)

type relayBudgetKey struct {
	peer chain.ValidatorIndex
	role relayRole
	// With isReserve or isShare, the key selects the reserve or the share of sender in that budget.
	isReserve, isShare bool
	sender             chain.ValidatorIndex
}

type relayedRequestState struct {
	relayedRequestAt      time.Duration
	relayedMessageBudgets map[relayBudgetKey]*tokenbucket.Bucket
}

func (m *relayedMessage) appendSignedFields(buffer []byte) []byte {
	buffer = binary.BigEndian.AppendUint16(binary.BigEndian.AppendUint16(buffer, uint16(m.source)), uint16(m.target))
	buffer = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(buffer, m.nonce), uint64(m.requestedAt))
	return append(buffer, m.inner...)
}

func (m *relayedMessage) buildSigningMessage(chainID chain.Hash) []byte {
	return chain.BuildSigningMessage(chain.DomainRelay, chain.HashParts(chain.DomainRelay, chainID[:], m.appendSignedFields(nil)))
}

func (m *relayedMessage) encodeMessage() []byte {
	return m.appendSignedFields(append([]byte{KindRelayedMessage}, m.signature[:]...))
}

func decodeRelayedMessage(validators *chain.ValidatorSet, encoded []byte) (*relayedMessage, error) {
	reader, decoded := codec.NewReader(encoded[1:]), &relayedMessage{}
	reader.ReadInto(decoded.signature[:])
	decoded.source, decoded.target = validators.ReadIndex(reader), validators.ReadIndex(reader)
	decoded.nonce, decoded.requestedAt = reader.ReadUint64(), time.Duration(reader.ReadUint64())
	decoded.inner = reader.ReadBytes(reader.Len())
	if maxBytes := maxRelayedBaseBytes + binary.MaxVarintLen32*validators.Len(); len(decoded.inner) == 0 || len(decoded.inner) > maxBytes {
		reader.Failf("relayed message has %d inner bytes, expected 1 to %d", len(decoded.inner), maxBytes)
	}
	if decoded.source == decoded.target {
		reader.Failf("relayed message has validator %d as its source and its target", decoded.source)
	}
	return decoded, reader.Finish()
}

// getRelaySigner returns nil if the process sends no relayed request or response.
func (r *Replica) getRelaySigner() chain.Signer {
	if r.config.Signer != nil {
		return r.config.Signer
	}
	return r.config.RelaySigner
}

// relayMissingRequests sends a series of relayed requests once direct responses have stopped arriving.
func (r *Replica) relayMissingRequests() {
	lacksResponses := r.startupPhase == awaitingQuorum || (r.startupHeight == math.MaxUint64 && !r.isStartupObsolete())
	// A moved home also registers beyond its quorum, so that the other peers close their connections to the original.
	lacksRegistration := r.registration != nil &&
		(!r.isRegistered() || (r.isMovedHome && r.now < r.registration.beganAt+movedHomeRelayDuration))
	lastResponseAt := r.lastResponseAt
	if r.registration != nil {
		lastResponseAt = max(lastResponseAt, r.registration.lastResponseAt)
	}
	if r.getRelaySigner() == nil || (!lacksResponses && !lacksRegistration && !r.lacksInventories && !r.lacksConfirmations) {
		r.relayedRequestAt = r.now + relayInterval
		return
	}
	if !r.isRepeatDue(r.relayedRequestAt, lastResponseAt) {
		return
	}
	r.relayedRequestAt = r.now + relayInterval
	r.deadline = min(r.deadline, r.relayedRequestAt)
	if lacksResponses {
		r.relayRequest(wire.Encode(r.getStoreEra(), r.buildStartupQuery()), r.isResponseMissing)
	}
	if r.lacksInventories {
		// The second series renews the inventories that it has, because the original may have reconnected.
		for _, isMissing := range [...]bool{true, false} {
			r.relayRequest(r.encodeInventoryRequest(), func(peer chain.ValidatorIndex) bool {
				return !r.isConnected(peer) && r.mayHoldOwnUnit(peer) == isMissing
			})
		}
	}
	if lacksRegistration || r.lacksConfirmations {
		r.relayRequest(encodeRegistrationRequest(r.ownStart.id), func(peer chain.ValidatorIndex) bool {
			return !r.hasRespondedSince(peer, r.confirmationsSince) || (r.lacksInventories && r.isStartMissingFromInventory(peer))
		})
	}
	r.sendRoutedProbes()
}

// relayRequest sends request to a random subset of the peers for which isTarget is true, each through a random other peer.
func (r *Replica) relayRequest(request []byte, isTarget func(chain.ValidatorIndex) bool) {
	var relays, targets []chain.ValidatorIndex
	for _, peer := range r.listUnbannedPeers() {
		if isTarget(peer) {
			targets = append(targets, peer)
		}
		if r.isConnected(peer) {
			relays = append(relays, peer)
		}
	}
	// A connection to a target may be dead, so the other peers are preferred.
	if responsive := slices.DeleteFunc(slices.Clone(relays), isTarget); len(responsive) != 0 {
		relays = responsive
	}
	if len(relays) == 0 {
		return
	}
	for _, target := range r.sampleTargets(targets) {
		if relay := relays[r.random.IntN(len(relays))]; relay != target {
			r.sendRelayedMessage(&relayedMessage{relay: relay, target: target, nonce: r.nonce, requestedAt: r.now, inner: request})
		}
	}
}

// sampleTargets shuffles targets, and returns at most maxRelayedRequestCount of them.
func (r *Replica) sampleTargets(targets []chain.ValidatorIndex) []chain.ValidatorIndex {
	r.random.Shuffle(len(targets), func(first, second int) { targets[first], targets[second] = targets[second], targets[first] })
	return targets[:min(len(targets), maxRelayedRequestCount)]
}

func (r *Replica) signRelayedMessage(message *relayedMessage) *relayedMessage {
	message.source = r.self
	message.signature = r.getRelaySigner().Sign(message.buildSigningMessage(r.config.Network.ChainID))
	return message
}

func (r *Replica) sendRelayedMessage(message *relayedMessage) {
	r.sendEncoded(message.relay, r.signRelayedMessage(message).encodeMessage())
}

func (r *Replica) sendRelayedResponse(request *relayedMessage, response []byte) {
	message := &relayedMessage{
		relay: request.relay, target: request.source, nonce: request.nonce, requestedAt: request.requestedAt, inner: response,
	}
	if request.returnRoute != nil {
		r.forwardRoutedProbe(r.self, routedProbe{isResponse: true, route: request.returnRoute, message: r.signRelayedMessage(message)})
		return
	}
	r.sendRelayedMessage(message)
}

func (r *Replica) getRelayBudget(key relayBudgetKey) *tokenbucket.Bucket {
	if r.relayedMessageBudgets[key] == nil {
		rate, burst := int64(max(minRelayRate, totalRelayRate/r.validators.Len())), int64(relayBurst)
		switch {
		case key.isReserve:
			rate, burst = reservedRelayRate, reservedRelayRate
		case key.isShare:
			burst = relayShareBurst * int64(r.validators.Len())
		// These budgets cover all that an overdrawn one lets pass, or the responses to it.
		case key.role == roleDeliveringRelay || key.role == rolePreviousHop || key.role == roleForwardedSource:
			burst += maxRelayDeficit
		}
		r.relayedMessageBudgets[key] = new(tokenbucket.New(rate, burst))
	}
	return r.relayedMessageBudgets[key]
}

func (r *Replica) tryChargeRelayBudget(peer chain.ValidatorIndex, role relayRole) bool {
	return r.getRelayBudget(relayBudgetKey{peer: peer, role: role}).TryTakeTokens(r.now, 1)
}

// tryChargeSharedRelayBudget charges a budget of peer that other senders can exhaust. A reserve
// is charged from half of relayBurst down, so a flood has used its own when the budget is exhausted.
func (r *Replica) tryChargeSharedRelayBudget(peer chain.ValidatorIndex, role relayRole, sender chain.ValidatorIndex) bool {
	budget := r.getRelayBudget(relayBudgetKey{peer: peer, role: role})
	tokenCount := budget.CountTokens(r.now)
	hasReserve := tokenCount <= relayBurst/2 &&
		r.getRelayBudget(relayBudgetKey{peer: peer, role: role, isReserve: true, sender: sender}).TryTakeTokens(r.now, 1)
	isAccepted := tokenCount > 0 ||
		(hasReserve && r.tryChargeRelayShare(relayBudgetKey{peer: peer, role: role, isShare: true, sender: sender}, -tokenCount))
	if isAccepted {
		budget.TakeTokens(r.now, 1)
	}
	return isAccepted
}

// tryChargeRelayShare reports whether a sender may raise deficit. Its limit falls as it uses its share, at a token per validator
// for each message. All shares together refill no faster than the budget, so colluding senders cannot hold the deficit at the limit.
func (r *Replica) tryChargeRelayShare(key relayBudgetKey, deficit int64) bool {
	excess, cost := deficit-(maxRelayDeficit-relayShareBurst), int64(r.validators.Len())
	if excess < 0 {
		return true
	}
	share := r.getRelayBudget(key)
	return share.CountTokens(r.now)/cost > excess && share.TryTakeTokens(r.now, cost)
}

// handleRelayedMessage forwards or handles a message. A relay checks no signature, so a wrong one is not its fault.
func (r *Replica) handleRelayedMessage(peer chain.ValidatorIndex, encoded []byte) {
	message, err := decodeRelayedMessage(r.validators, encoded)
	switch {
	case err != nil:
		r.penalizePeer(transport.PeerID(peer), err)
	case message.target != r.self && message.source != peer:
		r.penalizePeer(transport.PeerID(peer), fmt.Errorf("%w: message from validator %d to validator %d has a second relay",
			chain.ErrInvalid, message.source, message.target))
	case message.target != r.self:
		if r.isConnected(message.target) && r.tryChargeRelayBudget(peer, roleForwardedSource) &&
			r.tryChargeSharedRelayBudget(message.target, roleForwardedTarget, peer) {
			r.sendEncoded(message.target, encoded)
		}
	default:
		r.deliverRelayedMessage(peer, message)
	}
}

// deliverRelayedMessage handles a message whose target is this validator, if its signature is valid.
func (r *Replica) deliverRelayedMessage(peer chain.ValidatorIndex, message *relayedMessage) {
	if r.getRelaySigner() != nil && r.tryChargeRelayBudget(peer, roleDeliveringRelay) && r.config.Verifier.VerifyAll([]chain.SignatureCheck{{
		Key: &r.validators.Keys[message.source], Message: message.buildSigningMessage(r.config.Network.ChainID), Signature: &message.signature,
	}}) {
		message.relay = peer
		r.handleVerifiedRelayedMessage(message)
	}
}

// handleVerifiedRelayedMessage ignores an inner message of another kind.
func (r *Replica) handleVerifiedRelayedMessage(message *relayedMessage) {
	isFresh := message.nonce == r.nonce && message.requestedAt <= r.now && message.requestedAt >= r.now-maxRelayedResponseAge
	switch kind := message.inner[0]; {
	case kind == wire.KindStartupQuery || kind == kindRegistrationRequest || kind == kindInventoryRequest:
		if r.tryChargeSharedRelayBudget(message.source, roleRequester, message.relay) {
			r.handleRelayedRequest(message)
		}
	case !isFresh:
	case kind == wire.KindStartupResponse:
		r.handleValidatorMessage(message.source, message.inner)
	case kind == kindInventoryResponse:
		r.handleInventoryMessage(message.source, message.inner)
	case kind == kindRegistrationResponse:
		reader := codec.NewReader(message.inner[1:])
		if requested, registered := readStartID(reader), readStartID(reader); reader.Finish() == nil {
			r.applyRegistrationResponse(message.source, requested, registered, message.requestedAt)
		}
	}
}

func (r *Replica) handleRelayedRequest(request *relayedMessage) {
	reader := codec.NewReader(request.inner[1:])
	switch request.inner[0] {
	case kindRegistrationRequest:
		if requested := readStartID(reader); reader.Finish() == nil {
			r.registerPeerStart(request.source, requested, request)
		}
	case kindInventoryRequest:
		if nonce := reader.ReadUint64(); reader.Finish() == nil {
			r.sendRelayedResponse(request, r.buildRelayedInventory(request.source, nonce).encodeMessage())
		}
	default:
		_, decoded, err := wire.Decode(r.config.Network, request.inner)
		if query, isQuery := decoded.(*wire.StartupQuery); err == nil && isQuery && r.canRespondToStartupQuery() {
			response := r.buildStartupResponse(request.source, query)
			r.sendRelayedResponse(request, wire.Encode(getEraAfter(r.getDurableCheckpoint()), response))
		}
	}
}
