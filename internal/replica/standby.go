package replica

import (
	"cmp"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/consensus/wire"
	"github.com/bulrush-network/bulrush/internal/peer/transport"
)

// standbyMode is active while most connected lease holders have their validator connection to another process
// of this key. The node then gets no units, and follows certified blocks as an observer does.
type standbyMode struct {
	isActive bool
	// checkAt is the earliest time of the next count of the connections.
	checkAt time.Duration
	// relayRoutes has at most one entry for each PeerID of another key's standby, in either mode.
	relayRoutes []relayRoute
}

// relayRoute is the sender and the nonce of a standby's start-up query that this node has forwarded.
type relayRoute struct {
	peer  transport.PeerID
	nonce uint64
}

// isFollower reports whether the peers treat this node as an observer.
func (r *Replica) isFollower() bool { return !r.isValidator || r.standby.isActive }

// isReachable reports whether any connection to validator exists.
func (r *Replica) isReachable(validator chain.ValidatorIndex) bool {
	return r.config.Transport.IsConnected(transport.PeerID(validator))
}

// isConnected reports whether validator is reachable, and does not treat this process as a standby.
func (r *Replica) isConnected(validator chain.ValidatorIndex) bool {
	return r.isReachable(validator) && !r.config.Connections.IsStandbyAt(transport.PeerID(validator))
}

// reachesOnlyStandby reports whether the connection to validator leads to another home than that of its lease.
// A validator whose core does not run may know only outdated leases.
func (r *Replica) reachesOnlyStandby(validator chain.ValidatorIndex) bool {
	return r.isRunning && r.config.Connections.ReachesOnlyStandby(transport.PeerID(validator))
}

// isHolderConnected reports whether the connection to validator carries that validator's weight.
func (r *Replica) isHolderConnected(validator chain.ValidatorIndex) bool {
	return r.isConnected(validator) && !r.reachesOnlyStandby(validator)
}

// updateStandbyMode keeps the mode if the two kinds of connection have equal weights, as they do without any.
// It ignores the lease, because a holder that was paused or cut off learns of its successor only as a standby.
func (r *Replica) updateStandbyMode() {
	if r.now < r.standby.checkAt {
		return
	}
	r.standby.checkAt = r.now + linkCheckInterval
	r.discardIsolatedDAG(r.self)
	var all, holders connectionWeights
	for index, weight := range r.validators.Weights {
		peer := chain.ValidatorIndex(index)
		if !r.isReachable(peer) {
			continue
		}
		isConnected := r.isConnected(peer)
		if all.addWeight(isConnected, weight); !r.config.Connections.ReachesOnlyStandby(transport.PeerID(peer)) {
			holders.addWeight(isConnected, weight)
		}
		if 2*max(holders.validator, holders.standby) > r.validators.TotalWeight {
			break
		}
	}
	// Other standbys have no units to send, so their connections only break a tie.
	if order := cmp.Or(cmp.Compare(holders.standby, holders.validator), cmp.Compare(all.standby, all.validator)); order != 0 {
		r.setStandbyMode(order > 0)
	}
}

// connectionWeights sums the peers that give this process the connection of a validator, and that of a standby.
type connectionWeights struct{ validator, standby chain.Weight }

func (w *connectionWeights) addWeight(isValidator bool, weight chain.Weight) {
	if isValidator {
		w.validator += weight
	} else {
		w.standby += weight
	}
}

func (r *Replica) setStandbyMode(isActive bool) {
	if isActive == r.standby.isActive {
		return
	}
	r.standby.isActive, r.deadline = isActive, r.now
	r.catchUp.SetFollow(isActive)
	r.updateReadBarrier()
	if isActive {
		if r.follower.certifiedAt = r.now; r.hasDisposableDAG() {
			r.discardDAG()
		} else if r.isRunning {
			r.reloadCore()
		}
		r.startCatchUp(r.getProvenCheckpoint())
	}
}

// handleStandbyMessage takes a start-up query or a lease request from a peer with the PeerID of an observer.
func (r *Replica) handleStandbyMessage(peer transport.PeerID, encoded []byte) {
	validator, isStandby := r.config.Connections.FindStandbyValidator(peer)
	if !isStandby {
		return
	}
	switch _, message := r.decodeMessage(peer, encoded); message := message.(type) {
	case *wire.StartupQuery:
		r.serveStartupQuery(peer, chain.ValidatorIndex(validator), message)
	case *wire.LeaseRequest:
		r.handleLeaseRequest(peer, chain.ValidatorIndex(validator), message)
	}
}
