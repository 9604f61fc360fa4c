package replica

import (
	"fmt"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/chain/codec"
	"github.com/bulrush-network/bulrush/internal/consensus"
	"github.com/bulrush-network/bulrush/internal/peer/transport"
)

const (
	// kindLinkShortage is followed by one byte: 1 if the sender lacks direct links to a quorum, and else 0.
	kindLinkShortage = transport.FirstOptionalKind + 59
	// linkShortageDelay is the time for which a validator lacks those links before it says so.
	linkShortageDelay = 3 * time.Second
	// shortageRepeatInterval is the time after which a shortage is stated again. The end of a stall
	// counts as a new connection at one end only, which then discards the statement without the sender's knowledge.
	shortageRepeatInterval = 2 * time.Second
	// linkCheckInterval is the least time between two counts of the links.
	linkCheckInterval = 100 * time.Millisecond
)

// Units and proposals travel directly between a leader and the other validators. If the links are too
// sparse for that, the core passes them on from peer to peer (consensus.Config.HasSparseLinks).
type sparseLinkState struct {
	checkAt time.Duration
	// shortageAt is the time from which hasShortage is due, or consensus.NoDeadline.
	shortageAt  time.Duration
	hasShortage bool
	// sentStatements is indexed by validator.
	sentStatements []shortageStatement
	// peerHasShortage is indexed by validator. It holds the last statement on the current connection.
	peerHasShortage []bool
	// areSparse is set if this validator, or connected ones with over a third of the weight, have a shortage.
	areSparse bool
}

// shortageStatement is the last kindLinkShortage message to one peer.
type shortageStatement struct {
	hasShortage bool
	sentAt      time.Duration
}

func newSparseLinkState(validatorCount int) sparseLinkState {
	return sparseLinkState{
		shortageAt: consensus.NoDeadline, peerHasShortage: make([]bool, validatorCount),
		sentStatements: make([]shortageStatement, validatorCount),
	}
}

func (r *Replica) updateSparseLinks() {
	if r.now < r.links.checkAt {
		return
	}
	r.links.checkAt = r.now + linkCheckInterval
	if r.isConnectedToQuorum() {
		r.links.shortageAt = consensus.NoDeadline
	} else {
		r.links.shortageAt = min(r.links.shortageAt, r.now+linkShortageDelay)
	}
	r.links.hasShortage = (r.links.hasShortage || !r.isMeshForming()) && r.now >= r.links.shortageAt
	var shortageWeight chain.Weight
	for index, weight := range r.validators.Weights {
		peer := chain.ValidatorIndex(index)
		if r.links.peerHasShortage[peer] && r.isConnected(peer) {
			shortageWeight += weight
		}
		if r.isShortageStatementDue(peer) && r.isConnected(peer) {
			r.sendLinkShortage(peer)
		}
	}
	if hasSparseLinks := r.links.hasShortage || r.validators.ExceedsOneThird(shortageWeight); hasSparseLinks != r.links.areSparse {
		r.links.areSparse = hasSparseLinks
		r.config.Logger.Debug("changed the dissemination of units", "has_sparse_links", hasSparseLinks)
	}
}

// isShortageStatementDue includes a peer that has missed a change while its connection was stalled.
func (r *Replica) isShortageStatementDue(peer chain.ValidatorIndex) bool {
	sent := r.links.sentStatements[peer]
	return sent.hasShortage != r.links.hasShortage || (sent.hasShortage && r.now >= sent.sentAt+shortageRepeatInterval)
}

func (r *Replica) sendLinkShortage(peer chain.ValidatorIndex) {
	r.links.sentStatements[peer] = shortageStatement{hasShortage: r.links.hasShortage, sentAt: r.now}
	r.sendEncoded(peer, codec.AppendBool([]byte{kindLinkShortage}, r.links.hasShortage))
}

// resetLinkShortage follows a new connection, on which neither end has stated a shortage, or the end of a stall.
func (r *Replica) resetLinkShortage(peer chain.ValidatorIndex) {
	r.links.peerHasShortage[peer] = false
	if r.links.hasShortage {
		r.sendLinkShortage(peer)
	}
}

func decodeLinkShortage(body []byte) (hasShortage bool, err error) {
	reader := codec.NewReader(body)
	hasShortage = reader.ReadBool()
	return hasShortage, reader.Finish()
}

func (r *Replica) handleLinkShortage(peer transport.PeerID, encoded []byte) {
	hasShortage, err := decodeLinkShortage(encoded[1:])
	if err != nil {
		r.penalizePeer(peer, fmt.Errorf("link shortage message: %w", err))
		return
	}
	r.links.peerHasShortage[peer] = hasShortage
}
