package replica

import (
	"encoding/binary"
	"fmt"
	"math"
	"math/rand/v2"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/chain/codec"
	"github.com/bulrush-network/bulrush/internal/consensus/wire"
	"github.com/bulrush-network/bulrush/internal/peer/tokenbucket"
	"github.com/bulrush-network/bulrush/internal/peer/transport"
)

// A starting validator whose connected peers are no quorum exchanges the start-up query and the registration
// with the other validators through one relay. The origin's signature replaces the authentication of a connection,
// and the requester's nonce prevents the replay of a response, so a relay can only drop or delay.
//
//	kindStartupEnvelope (1) origin (2) target (2) requester's nonce (8) message, signature (64)
const (
	kindStartupEnvelope    = transport.FirstOptionalKind + 34
	maxStartupEnvelopeSize = 1 << 10

	// startupRelayDelay is the time after a start in which a validator uses only its connections.
	startupRelayDelay = 5 * time.Second
	// It then sends up to maxRelayedRequestCount requests in each startupRelayInterval.
	startupRelayInterval   = 500 * time.Millisecond
	maxRelayedRequestCount = 32
	// envelopeRate, per second, and envelopeBurst limit the envelopes that a relay forwards to one target.
	// A target verifies twice as many from one relay.
	envelopeRate, envelopeBurst = 2, 4
)

type startupEnvelope struct {
	origin, target chain.ValidatorIndex
	nonce          uint64
	message        []byte
	signature      chain.Signature
}

type startupRelayState struct {
	startupRelayAt time.Duration
	// envelopeBudgets is indexed by validator. It is nil until the first envelope arrives.
	envelopeBudgets []envelopeBudget
}

type envelopeBudget struct{ forwarded, verified tokenbucket.Bucket }

func (e *startupEnvelope) encodeContent() []byte {
	encoded := binary.BigEndian.AppendUint16([]byte{kindStartupEnvelope}, uint16(e.origin))
	encoded = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint16(encoded, uint16(e.target)), e.nonce)
	return append(encoded, e.message...)
}

func (e *startupEnvelope) buildSigningMessage(chainID chain.Hash) []byte {
	return chain.BuildSigningMessage(chain.DomainStartupEnvelope, chain.HashParts(chain.DomainStartupEnvelope, chainID[:], e.encodeContent()))
}

func (e *startupEnvelope) encodeSigned(chainID chain.Hash, signer chain.Signer) []byte {
	signature := signer.Sign(e.buildSigningMessage(chainID))
	return append(e.encodeContent(), signature[:]...)
}

func decodeStartupEnvelope(validators *chain.ValidatorSet, encoded []byte) (*startupEnvelope, error) {
	reader := codec.NewReader(encoded)
	reader.ReadUint8()
	envelope := &startupEnvelope{origin: validators.ReadIndex(reader), target: validators.ReadIndex(reader), nonce: reader.ReadUint64()}
	messageSize := reader.Len() - len(envelope.signature)
	if messageSize < 1 || len(encoded) > maxStartupEnvelopeSize {
		reader.Failf("size is %d bytes, expected a message, a signature and at most %d", len(encoded), maxStartupEnvelopeSize)
		return nil, reader.Err()
	}
	envelope.message = reader.ReadBytes(messageSize)
	copy(envelope.signature[:], reader.ReadBytes(len(envelope.signature)))
	return envelope, reader.Finish()
}

func (r *Replica) sendEnvelope(relay, target chain.ValidatorIndex, nonce uint64, message []byte) {
	envelope := startupEnvelope{origin: r.self, target: target, nonce: nonce, message: message}
	r.sendEncoded(relay, envelope.encodeSigned(r.config.Network.ChainID, r.config.Signer))
}

// sendRelayedRequests sends requests for unconnected validators, each through a random connected one.
func (r *Replica) sendRelayedRequests() {
	needsResponses := r.startupPhase == awaitingQuorum || (r.startupHeight == math.MaxUint64 && !r.isStartupObsolete())
	isRegistering := r.registration != nil && !r.isRegistered()
	if (!needsResponses && !isRegistering) || r.err != nil || r.config.Signer == nil ||
		!r.hasReached(max(r.startedAt+startupRelayDelay, r.startupRelayAt)) {
		return
	}
	r.startupRelayAt = r.now + startupRelayInterval
	r.deadline = min(r.deadline, r.startupRelayAt)
	var relays, targets []chain.ValidatorIndex
	for _, peer := range r.listUnbannedPeers() {
		switch {
		case r.isConnected(peer):
			relays = append(relays, peer)
		case r.isResponseMissing(peer) || (isRegistering && !r.registration.hasResponse(peer)):
			targets = append(targets, peer)
		}
	}
	if len(relays) == 0 {
		return
	}
	random := rand.New(rand.NewPCG(r.nonce, uint64(r.now)))
	for _, index := range random.Perm(len(targets))[:min(len(targets), envelopeBurst*len(relays), maxRelayedRequestCount)] {
		request := r.ownStart.id.appendEncoding([]byte{kindRegistrationRequest})
		// A validator that does not respond to queries may still register.
		if !isRegistering || r.registration.hasResponse(targets[index]) {
			request = []byte{wire.KindStartupQuery}
		}
		r.sendEnvelope(relays[random.IntN(len(relays))], targets[index], r.nonce, request)
	}
}

func (r *Replica) getEnvelopeBudget(peer chain.ValidatorIndex) *envelopeBudget {
	for len(r.envelopeBudgets) < r.validators.Len() {
		r.envelopeBudgets = append(r.envelopeBudgets, envelopeBudget{
			forwarded: tokenbucket.New(envelopeRate, envelopeBurst), verified: tokenbucket.New(2*envelopeRate, 2*envelopeBurst),
		})
	}
	return &r.envelopeBudgets[peer]
}

// handleStartupEnvelope does not penalize peer for an invalid signature, because a relay verifies none.
func (r *Replica) handleStartupEnvelope(peer chain.ValidatorIndex, encoded []byte) {
	envelope, err := decodeStartupEnvelope(r.validators, encoded)
	switch {
	case err != nil:
		r.penalizePeer(transport.PeerID(peer), fmt.Errorf("start-up envelope: %w", err))
	case envelope.target != r.self:
		if envelope.origin == peer && r.isConnected(envelope.target) && r.getEnvelopeBudget(envelope.target).forwarded.TryTakeTokens(r.now, 1) {
			r.sendEncoded(envelope.target, encoded)
		}
	case envelope.origin == r.self || r.config.Signer == nil || r.findEvidence(envelope.origin) != nil:
	case !r.getEnvelopeBudget(peer).verified.TryTakeTokens(r.now, 1):
	case r.config.Verifier.VerifyAll([]chain.SignatureCheck{{
		Key: &r.validators.Keys[envelope.origin], Message: envelope.buildSigningMessage(r.config.Network.ChainID), Signature: &envelope.signature,
	}}):
		if response := r.handleRelayedMessage(envelope); response != nil {
			r.sendEnvelope(peer, envelope.origin, envelope.nonce, response)
		}
	}
}

// handleRelayedMessage takes an authentic envelope, and returns the response or nil.
func (r *Replica) handleRelayedMessage(envelope *startupEnvelope) []byte {
	origin, reader := envelope.origin, codec.NewReader(envelope.message[1:])
	switch kind := envelope.message[0]; {
	case kind == wire.KindStartupResponse && envelope.nonce == r.nonce:
		if era, message := r.decodeMessage(transport.PeerID(origin), envelope.message); message != nil {
			r.handleStartupResponse(origin, era, message.(*wire.StartupResponse))
		}
	case kind == kindRegistrationResponse && envelope.nonce == r.nonce:
		r.handleRegistrationResponse(origin, reader)
	// The connection may belong to an earlier process with the key, which only a new connection fences.
	case r.isConnected(origin):
	case kind == wire.KindStartupQuery && r.canRespondToQueries():
		return wire.Encode(getEraAfter(r.getDurableCheckpoint()), r.buildStartupResponse(origin, envelope.nonce))
	case kind == kindRegistrationRequest && r.log != nil:
		requested := readStartID(reader)
		if reader.Finish() != nil {
			return nil
		}
		// A new id is not durable yet, so only a repeat of its request gets a response.
		if r.registerStart(origin, requested); !r.hasUnsyncedStarts {
			return r.encodeRegistrationResponse(origin, requested)
		}
	}
	return nil
}
