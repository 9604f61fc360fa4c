package freshness

import (
	"slices"
	"time"

	"github.com/bulrush-network/bulrush/internal/peer/transport"
)

const (
	// maxRelayDepth limits the relays between a reader and a Collector.
	maxRelayDepth = 4
	// maxRelayedResponses covers the responses of a Collector in collectionLifetime.
	maxRelayedResponses = 12
)

// relay lets a node that reaches no quorum pass on the requests of the observers that it serves, in one request of its own.
//
// The nonce of its next own request is the digest of a list with its own nonce and theirs. It adds that list to each response.
// So a reader finds a chain of digests from its nonce to the statements, which were therefore signed after it was drawn.
type relay struct {
	transport transport.Transport
	waiting   nonceQueue
	sent      []*relayedRequest
}

type relayedRequest struct {
	// peer got the digest of nonces, of which the first is the relay's own and the others are those of requesters.
	peer          transport.PeerID
	nonces        []nonce
	requesters    []transport.PeerID
	expiresAt     time.Duration
	responseCount int
}

func summarizeNonces(nonces []nonce) nonce {
	digest := computeDigest(nonces)
	return nonce(digest[:])
}

// wrapNonce returns the nonce to send to peer, which stands for own and for the waiting ones.
func (r *relay) wrapNonce(now time.Duration, peer transport.PeerID, own nonce) nonce {
	r.sent = slices.DeleteFunc(r.sent, func(sent *relayedRequest) bool { return now >= sent.expiresAt })
	if r.waiting.isEmpty() {
		return own
	}
	requesters, nonces := r.waiting.takeNonces(maxNonceCount - 1)
	sent := &relayedRequest{peer: peer, nonces: append([]nonce{own}, nonces...), requesters: requesters, expiresAt: now + collectionLifetime}
	r.sent = append(r.sent, sent)
	return summarizeNonces(sent.nonces)
}

// unwrapResponse returns the response of peer with the list of its request, if wrapNonce made one, and sends that to the requesters.
func (r *relay) unwrapResponse(peer transport.PeerID, received *message) *message {
	for _, sent := range r.sent {
		if sent.peer != peer || !received.coversNonce(summarizeNonces(sent.nonces)) {
			continue
		}
		received.relayedNonces = append(received.relayedNonces, sent.nonces)
		if sent.responseCount++; sent.responseCount <= maxRelayedResponses && len(received.relayedNonces) <= maxRelayDepth {
			encoded := received.encodeMessage()
			for _, requester := range sent.requesters {
				r.transport.Send(requester, transport.LaneLive, encoded)
			}
		}
		break
	}
	return received
}

// coversNonce reports whether the digest that the statements of the response m sign depends on searched.
func (m *message) coversNonce(searched nonce) bool {
	for _, nonces := range slices.Backward(m.relayedNonces) {
		if !slices.Contains(nonces, searched) {
			return false
		}
		searched = summarizeNonces(nonces)
	}
	return slices.Contains(m.nonces, searched)
}

// nonceQueue holds the latest nonce of each peer, in the order of the peers' first ones.
type nonceQueue struct {
	peers  []transport.PeerID
	nonces []nonce
}

func (q *nonceQueue) isEmpty() bool { return len(q.peers) == 0 }

func (q *nonceQueue) addNonce(peer transport.PeerID, received nonce) {
	if index := slices.Index(q.peers, peer); index >= 0 {
		q.nonces[index] = received
	} else {
		q.peers, q.nonces = append(q.peers, peer), append(q.nonces, received)
	}
}

// takeNonces removes the first maxCount elements.
func (q *nonceQueue) takeNonces(maxCount int) (peers []transport.PeerID, nonces []nonce) {
	count := min(len(q.peers), maxCount)
	peers, nonces = slices.Clone(q.peers[:count]), slices.Clone(q.nonces[:count])
	q.peers, q.nonces = slices.Delete(q.peers, 0, count), slices.Delete(q.nonces, 0, count)
	return peers, nonces
}
