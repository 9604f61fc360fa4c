package replica

import (
	"encoding/binary"
	"fmt"
	"slices"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/chain/codec"
	"github.com/bulrush-network/bulrush/internal/consensus/wire"
	"github.com/bulrush-network/bulrush/internal/peer/transport"
)

// A validator that lacks responses to its start-up query or its inventory request repeats
// the request through a connected validator. The source signs each message, so the relay can only drop or delay it.
//
//	KindRelayedMessage (1) signature (64) source (2) target (2) nonce (8) request time (8) inner message
//
// The nonce and the time are the requester's, and the response repeats them. From rules version 3 on, the source may equal
// the target: a standby that has lost data queries the holder of its own key, to which it has no connection.
const (
	// KindRelayedMessage is the first byte of such a request or response.
	KindRelayedMessage = transport.FirstOptionalKind + 40

	// relayInterval is the time for direct responses, and the time between two series of relayed requests.
	relayInterval = time.Second
	// maxRelayedRequestCount limits the requests of one kind in a series.
	maxRelayedRequestCount = 32
	// maxRelayedResponseAge limits the time from a request to its response.
	maxRelayedResponseAge = 10 * time.Second
	// maxRelayedBaseBytes and binary.MaxVarintLen32 for each validator limit the size of an inner message.
	maxRelayedBaseBytes = 1 << 10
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
	if decoded.source == decoded.target && reader.Err() == nil && decoded.inner[0] != wire.KindStartupQuery && decoded.inner[0] != wire.KindStartupResponse {
		reader.Failf("relayed message of kind %d has validator %d as its source and its target", decoded.inner[0], decoded.source)
	}
	return decoded, reader.Finish()
}

// relayMissingQueries sends a series of relayed start-up queries once direct responses have stopped arriving.
func (r *Replica) relayMissingQueries() {
	if r.startup.phase != awaitingQuorum && !r.isReadBarrierUnknown() {
		r.startup.relayAt = r.now + relayInterval
	} else if r.isRepeatDue(r.startup.relayAt) {
		r.startup.relayAt = r.now + relayInterval
		r.deadline = min(r.deadline, r.startup.relayAt)
		r.relayRequest(r.encodeStartupQuery(), r.isResponseMissing)
	}
}

// relayRequest sends request to a random subset of the peers for which isTarget is true, each through a random other peer.
func (r *Replica) relayRequest(request []byte, isTarget func(chain.ValidatorIndex) bool) {
	var relays, targets []chain.ValidatorIndex
	isStandbyQuery := r.standby.isActive && r.isReadBarrierUnknown() && request[0] == wire.KindStartupQuery
	for _, peer := range r.listUnbannedPeers() {
		if isTarget(peer) {
			targets = append(targets, peer)
		}
		if r.isConnected(peer) || (isStandbyQuery && r.isReachable(peer)) {
			relays = append(relays, peer)
		}
	}
	if isStandbyQuery && r.barrier.hasLostData && r.allowsQueryToOwnHolder() {
		targets = append(targets, r.self)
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
			r.sendRelayedMessage(&relayedMessage{relay: relay, target: target, nonce: r.startup.nonce, requestedAt: r.now, inner: request})
		}
	}
}

// allowsQueryToOwnHolder reports whether no voting holder penalizes the relay of a message with equal source and target.
func (r *Replica) allowsQueryToOwnHolder() bool {
	return r.config.Network.GetEraStart(r.getProvenCheckpoint()).Rules >= chain.RulesVersion3
}

// sampleTargets shuffles targets, and returns at most maxRelayedRequestCount of them.
func (r *Replica) sampleTargets(targets []chain.ValidatorIndex) []chain.ValidatorIndex {
	r.random.Shuffle(len(targets), func(first, second int) { targets[first], targets[second] = targets[second], targets[first] })
	return targets[:min(len(targets), maxRelayedRequestCount)]
}

func (r *Replica) sendRelayedMessage(message *relayedMessage) {
	message.source = r.self
	message.signature = r.signing.GetIdentitySigner().Sign(message.buildSigningMessage(r.config.Network.ChainID))
	r.sendEncoded(message.relay, message.encodeMessage())
}

func (r *Replica) sendRelayedResponse(request *relayedMessage, response []byte) {
	r.sendRelayedMessage(&relayedMessage{
		relay: request.relay, target: request.source, nonce: request.nonce, requestedAt: request.requestedAt, inner: response,
	})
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
		r.forwardRelayedMessage(message, encoded)
	default:
		r.deliverRelayedMessage(peer, message)
	}
}

// handleStandbyRelayedMessage forwards the start-up query of a standby, and records the route of the response.
// It drops anything else without a penalty, because a standby's epoch is not screened.
func (r *Replica) handleStandbyRelayedMessage(peer transport.PeerID, encoded []byte) {
	validator, isStandby := r.config.Connections.FindStandbyValidator(peer)
	if !isStandby {
		return
	}
	message, err := decodeRelayedMessage(r.validators, encoded)
	if err != nil || transport.PeerID(message.source) != validator || message.target == r.self || message.inner[0] != wire.KindStartupQuery {
		return
	}
	r.standby.relayRoutes = append(slices.DeleteFunc(r.standby.relayRoutes, func(route relayRoute) bool { return route.peer == peer }),
		relayRoute{peer, message.nonce})
	r.forwardRelayedMessage(message, encoded)
}

// forwardRelayedMessage sends encoded to the standby whose query it responds to, or else to the target's validator connection.
func (r *Replica) forwardRelayedMessage(message *relayedMessage, encoded []byte) {
	index := slices.IndexFunc(r.standby.relayRoutes, func(route relayRoute) bool {
		if route.nonce != message.nonce || message.inner[0] == wire.KindStartupQuery {
			return false
		}
		validator, isStandby := r.config.Connections.FindStandbyValidator(route.peer)
		return isStandby && validator == transport.PeerID(message.target)
	})
	switch {
	case index < 0 && !r.isConnected(message.target):
	case message.source == message.target && !r.allowsQueryToOwnHolder():
	case !r.relayLimiter.tryCharge(r.now, message.source, roleForwardedSource):
	case !r.relayLimiter.tryChargeShared(r.now, message.target, roleForwardedTarget, message.source):
	case index < 0:
		r.sendEncoded(message.target, encoded)
	default:
		r.config.Transport.Send(r.standby.relayRoutes[index].peer, transport.LaneLive, encoded)
	}
}

// deliverRelayedMessage handles a message whose target is this validator, if its signature is valid.
func (r *Replica) deliverRelayedMessage(peer chain.ValidatorIndex, message *relayedMessage) {
	if r.relayLimiter.tryCharge(r.now, peer, roleDeliveringRelay) && r.config.Verifier.VerifyAll([]chain.SignatureCheck{{
		Key: &r.validators.Keys[message.source], Message: message.buildSigningMessage(r.config.Network.ChainID), Signature: &message.signature,
	}}) {
		message.relay = peer
		r.handleVerifiedRelayedMessage(message)
	}
}

// handleVerifiedRelayedMessage ignores an inner message of another kind.
func (r *Replica) handleVerifiedRelayedMessage(message *relayedMessage) {
	isFresh := message.nonce == r.startup.nonce && message.requestedAt <= r.now && message.requestedAt >= r.now-maxRelayedResponseAge
	switch kind := message.inner[0]; {
	case kind == wire.KindStartupQuery && message.source == r.self && message.nonce == r.startup.nonce:
		// The relay has returned the query of this process.
	case kind == wire.KindStartupQuery || kind == kindInventoryRequest:
		if r.relayLimiter.tryChargeShared(r.now, message.source, roleRequester, message.relay) {
			r.handleRelayedRequest(message)
		}
	case !isFresh:
	case message.source == r.self:
		r.handleOwnHolderResponse(message.inner)
	case kind == wire.KindStartupResponse:
		r.handleValidatorMessage(message.source, message.inner)
	case kind == kindInventoryResponse:
		r.handleInventoryMessage(message.source, message.inner)
	}
}

func (r *Replica) handleRelayedRequest(request *relayedMessage) {
	if request.inner[0] == kindInventoryRequest {
		reader := codec.NewReader(request.inner[1:])
		if nonce := reader.ReadUint64(); reader.Finish() == nil {
			// A direct connection of the requester's key belongs to another process, and can still deliver its units.
			built := r.buildInventory(request.source, nonce)
			built.isStalled = built.isStalled && !r.isReachable(request.source)
			r.sendRelayedResponse(request, built.encodeMessage())
		}
	} else if _, query, err := wire.Decode(r.config.Network, request.inner); err == nil {
		r.sendRelayedResponse(request, r.encodeStartupResponse(request.source, query.(*wire.StartupQuery)))
	}
}
