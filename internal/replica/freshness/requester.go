package freshness

import (
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/peer/transport"
)

// requester draws the nonces of a Monitor or a ReadIndex, and verifies the statements for them.
type requester struct {
	config Config
	// requests have not expired, oldest first.
	requests     []*sentRequest
	requestCount uint64
	// peerOrder is a permutation of the validators, and peerIndex the element that got the last request.
	peerOrder []int
	peerIndex int
}

type sentRequest struct {
	nonce  nonce
	peer   transport.PeerID
	sentAt time.Duration
	// readSequence is that of the last read that began before a ReadIndex drew nonce.
	readSequence uint64
	// isChecked limits the signature checks to one for each validator.
	isChecked  map[chain.ValidatorIndex]bool
	statements []statement
}

func newRequester(config Config) requester {
	return requester{config: config, peerOrder: rand.New(rand.NewPCG(config.Seed, 2)).Perm(config.Network.Validators.Len())}
}

// addRequest draws a nonce for the Collector of peer.
func (r *requester) addRequest(now time.Duration, peer transport.PeerID) *sentRequest {
	r.requestCount++
	preimage := binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, r.config.Seed), r.requestCount)
	if r.config.isReadIndex {
		// Peers know the earlier nonces of the Monitor, which has the same Seed.
		preimage = append(preimage, chain.DomainReadIndex)
	}
	hash := chain.HashParts(chain.DomainFreshnessNonces, preimage)
	added := &sentRequest{nonce: nonce(hash[:]), peer: peer, sentAt: now, isChecked: map[chain.ValidatorIndex]bool{}}
	r.requests = append(r.requests, added)
	return added
}

// sendRequest gives each connected validator its turn. It returns nil if none of them has support.
func (r *requester) sendRequest(now time.Duration) *sentRequest {
	for range r.peerOrder {
		r.peerIndex = (r.peerIndex + 1) % len(r.peerOrder)
		if peer := transport.PeerID(r.peerOrder[r.peerIndex]); r.config.isConnected(peer) && !r.config.lacksSupport(peer) {
			sent := r.addRequest(now, peer)
			request := message{kind: KindRequest, isReadIndex: r.config.isReadIndex, nonces: []nonce{sent.nonce}}
			r.config.Transport.Send(peer, transport.LaneLive, request.encodeMessage())
			return sent
		}
	}
	return nil
}

// acceptStatements adds the new valid statements of the response received to their request, and returns them.
func (r *requester) acceptStatements(peer transport.PeerID, received *message) []statement {
	index := slices.IndexFunc(r.requests, func(sent *sentRequest) bool {
		return sent.peer == peer && slices.Contains(received.nonces, sent.nonce)
	})
	if index < 0 {
		return nil
	}
	sent := r.requests[index]
	statements := slices.DeleteFunc(received.statements, func(each statement) bool {
		isIgnored := sent.isChecked[each.signer] || (transport.PeerID(each.signer) == r.config.Self && !r.config.isReadIndex)
		sent.isChecked[each.signer] = true
		return isIgnored
	})
	// The node's own Collector has received each statement on the authenticated connection of its signer.
	if peer != r.config.Self {
		statements = r.filterValidStatements(statements, computeDigest(received.nonces))
	}
	sent.statements = append(sent.statements, statements...)
	return statements
}

func (r *requester) filterValidStatements(statements []statement, digest chain.Hash) (validStatements []statement) {
	checks := make([]chain.SignatureCheck, len(statements))
	for index := range statements {
		each := &statements[index]
		checks[index] = chain.SignatureCheck{
			Key: &r.config.Network.Validators.Keys[each.signer], Signature: &each.signature,
			Message: each.buildSigningMessage(r.config.Network, digest, r.config.isReadIndex),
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
