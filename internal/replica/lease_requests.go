package replica

import (
	"fmt"
	"slices"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/consensus/wire"
	"github.com/bulrush-network/bulrush/internal/peer/tokenbucket"
	"github.com/bulrush-network/bulrush/internal/peer/transport"
	"github.com/bulrush-network/bulrush/internal/signing"
)

const (
	// leaseForwarderCount is the number of peers that a requester asks to pass its request on to their leader.
	leaseForwarderCount = 2
	// maxLeaseForwardRate limits the requests that a node passes on in a second, for all requesters together.
	maxLeaseForwardRate = 2
	// minLeaseLeaderCount is the least number of rounds whose leaders get the request of a resumed validator.
	minLeaseLeaderCount = 8
)

// leaseRequests holds the requests that wait for a block. Each receiver proposes them in its own turn, so a
// forward only shortens the wait of a requester with few connections, and hostile requesters may use up the budget.
type leaseRequests struct {
	pool          signing.RequestPool
	forwardBudget tokenbucket.Bucket
}

// isRequestOrdered reports whether the chain that the core follows has a request of validator in this era.
func (r *Replica) isRequestOrdered(validator chain.ValidatorIndex) bool {
	return r.isRunning && r.core.GetHead() != nil && r.core.GetHead().Leases.FindRequest(validator) != nil
}

func (r *Replica) sendLeaseRequest(request *chain.LeaseRequest, peerCount int) {
	if r.isRequestOrdered(r.self) {
		return
	}
	r.leaseRequests.pool.AddRequest(r.now, request)
	if r.signing.GetState() == signing.StateResumed {
		r.sendToNextLeaders(request)
		return
	}
	// A standby proposes nothing. The others come first, and not alone, because the known leases may be outdated.
	var peers, standbys []chain.ValidatorIndex
	for _, peer := range r.listRecipients() {
		if r.config.Connections.ReachesOnlyStandby(transport.PeerID(peer)) {
			standbys = append(standbys, peer)
		} else {
			peers = append(peers, peer)
		}
	}
	lacksHolders := len(peers) < r.validators.Len()-1
	peers = append(peers, standbys...)
	for index, peer := range peers[:min(peerCount, len(peers))] {
		mustForward := index < leaseForwarderCount && lacksHolders
		r.sendMessage(peer, r.era, &wire.LeaseRequest{Request: request, MustForward: mustForward})
	}
}

// sendToNextLeaders sends the request of a resumed validator. All validators resume together after a power loss,
// and a message from each to each would take their processors for as long as 20 rounds.
func (r *Replica) sendToNextLeaders(request *chain.LeaseRequest) {
	var leaders []chain.ValidatorIndex
	firstRound := r.getNextOwnRound()
	for offset := range max(minLeaseLeaderCount, 2*r.validators.Len()/chain.MaxBlockLeaseRequests) {
		leader, found := r.core.FindFirstLeader(firstRound + chain.Round(offset))
		if found && leader != r.self && !slices.Contains(leaders, leader) {
			leaders = append(leaders, leader)
			r.sendMessage(leader, r.era, &wire.LeaseRequest{Request: request})
		}
	}
}

// getNextOwnRound is also valid before the core has begun.
func (r *Replica) getNextOwnRound() chain.Round {
	return max(r.core.GetRound(), r.core.GetHighestRound(), 1)
}

// handleLeaseRequest takes a request from sender, or from a standby of sender, whose PeerID is then another.
func (r *Replica) handleLeaseRequest(peer transport.PeerID, sender chain.ValidatorIndex, message *wire.LeaseRequest) {
	request, pool := message.Request, &r.leaseRequests.pool
	if !pool.Accepts(r.now, request) || r.isRequestOrdered(request.Validator) {
		return
	}
	if !pool.Contains(request) {
		if !r.chargeWork(sender, 1) {
			return
		}
		if !r.config.Verifier.VerifyAll([]chain.SignatureCheck{request.GetSignatureCheck(r.config.Network)}) {
			r.penalizePeer(peer, fmt.Errorf("%w: lease request of validator %d has a wrong signature", chain.ErrInvalid, request.Validator))
			return
		}
		pool.AddRequest(r.now, request)
	}
	if !message.MustForward || request.Validator != sender || !r.isRunning {
		return
	}
	if leader, isKnown := r.core.FindLeader(); isKnown && leader != r.self && leader != sender && r.leaseRequests.forwardBudget.TryTakeTokens(r.now, 1) {
		r.sendMessage(leader, r.era, &wire.LeaseRequest{Request: request})
	}
}
