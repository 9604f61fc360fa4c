package replica

import (
	"bytes"
	"encoding/binary"
	"slices"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/chain/codec"
	"github.com/bulrush-network/bulrush/internal/peer/transport"
)

// On sparse links, one relay may reach less than the third of the weight that must confirm a start. A probe then takes a
// random path without a cycle, and its response takes the reverse path. The ends sign as for one relay, and no peer records a probe.
//
//	KindRoutedProbe (1) is response (1) route length (1) route (2 each) message of KindRelayedMessage
const (
	// KindRoutedProbe is the first byte of such a probe or response.
	KindRoutedProbe = transport.FirstOptionalKind + 41

	// maxRouteLength limits the relays between a source and a target.
	maxRouteLength = 8
	// routedProbeDelay is the time for confirmations that take at most one relay.
	routedProbeDelay = 2 * relayInterval
)

// routedProbe is a decoded message of KindRoutedProbe.
type routedProbe struct {
	isResponse bool
	// route lists the validators from the requester up to, and without, the two ends of the current connection.
	route   []chain.ValidatorIndex
	message *relayedMessage
}

func (p routedProbe) encodeMessage() []byte {
	encoded := append(codec.AppendBool([]byte{KindRoutedProbe}, p.isResponse), byte(len(p.route)))
	for _, validator := range p.route {
		encoded = binary.BigEndian.AppendUint16(encoded, uint16(validator))
	}
	return append(encoded, p.message.encodeMessage()...)
}

func decodeRoutedProbe(validators *chain.ValidatorSet, encoded []byte) (probe routedProbe, err error) {
	reader := codec.NewReader(encoded[1:])
	probe.isResponse = reader.ReadBool()
	routeLength := int(reader.ReadUint8())
	if routeLength > maxRouteLength {
		reader.Failf("route has %d validators, expected at most %d", routeLength, maxRouteLength)
	}
	for range min(routeLength, maxRouteLength) {
		probe.route = append(probe.route, validators.ReadIndex(reader))
	}
	relayed := reader.ReadBytes(reader.Len())
	if len(relayed) == 0 || relayed[0] != KindRelayedMessage {
		reader.Failf("routed probe has no message of kind %d", KindRelayedMessage)
	}
	if err = reader.Finish(); err == nil {
		probe.message, err = decodeRelayedMessage(validators, relayed)
	}
	return probe, err
}

// sendRoutedProbes is part of each series of relayed requests.
func (r *Replica) sendRoutedProbes() {
	if !r.lacksConfirmations || !r.isRegistered() || !r.hasLinkShortage || r.now < r.confirmationsSince+routedProbeDelay {
		return
	}
	targets := slices.DeleteFunc(r.listUnbannedPeers(), func(peer chain.ValidatorIndex) bool {
		return r.isConnected(peer) || r.hasRespondedSince(peer, r.confirmationsSince)
	})
	for _, target := range r.sampleTargets(targets) {
		message := &relayedMessage{target: target, nonce: r.nonce, requestedAt: r.now, inner: encodeProbe(r.now)}
		r.forwardRoutedProbe(r.self, routedProbe{message: r.signRelayedMessage(message)})
	}
}

// handleRoutedProbe forwards or handles a message. A relay with links to a quorum reaches a third by itself, so it
// forwards only to or from the responder. In a fully connected network, a hostile peer's message thus takes one relay.
func (r *Replica) handleRoutedProbe(peer chain.ValidatorIndex, encoded []byte) {
	probe, err := decodeRoutedProbe(r.validators, encoded)
	if err != nil {
		r.penalizePeer(transport.PeerID(peer), err)
		return
	}
	message := probe.message
	hasExpectedInner, isResponderAdjacent := message.inner[0] == kindRegistrationResponse, message.source == peer
	if !probe.isResponse {
		hasExpectedInner, isResponderAdjacent = bytes.Equal(message.inner, encodeProbe(message.requestedAt)), r.isConnected(message.target)
		probe.route = append(probe.route, peer)
		message.returnRoute = probe.route
	}
	switch {
	case !hasExpectedInner || !r.tryChargeRelayBudget(peer, rolePreviousHop):
	case message.target == r.self:
		r.deliverRelayedMessage(peer, message)
	case len(probe.route) <= maxRouteLength && (isResponderAdjacent || r.hasLinkShortage):
		r.forwardRoutedProbe(peer, probe)
	}
}

// forwardRoutedProbe drops probe if it has no next hop. sender is the previous hop, or this validator.
func (r *Replica) forwardRoutedProbe(sender chain.ValidatorIndex, probe routedProbe) {
	nextHop := probe.message.target
	switch lastIndex := len(probe.route) - 1; {
	case probe.isResponse && lastIndex < 0:
		return
	case probe.isResponse:
		nextHop, probe.route = probe.route[lastIndex], probe.route[:lastIndex]
	case !r.isConnected(nextHop):
		candidates := slices.DeleteFunc(r.listUnbannedPeers(), func(peer chain.ValidatorIndex) bool {
			return !r.isConnected(peer) || slices.Contains(probe.route, peer)
		})
		if len(candidates) == 0 {
			return
		}
		nextHop = candidates[r.random.IntN(len(candidates))]
	}
	if nextHop != r.self && r.isConnected(nextHop) && r.tryChargeSharedRelayBudget(nextHop, roleNextHop, sender) {
		r.sendEncoded(nextHop, probe.encodeMessage())
	}
}
