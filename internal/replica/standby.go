package replica

import (
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/consensus/wire"
	"github.com/bulrush-network/bulrush/internal/peer/transport"
)

// standbyMode is active while most connected peers have their validator connection to another process
// of this key. The node then gets no units, and follows certified blocks as an observer does.
type standbyMode struct {
	isActive bool
	// checkAt is the earliest time of the next count of the connections.
	checkAt time.Duration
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
	var standbyWeight, validatorWeight chain.Weight
	for index, weight := range r.validators.Weights {
		if peer := chain.ValidatorIndex(index); r.isConnected(peer) {
			validatorWeight += weight
		} else if r.isReachable(peer) {
			standbyWeight += weight
		}
		if 2*max(validatorWeight, standbyWeight) > r.validators.TotalWeight {
			break
		}
	}
	if standbyWeight != validatorWeight {
		r.setStandbyMode(standbyWeight > validatorWeight)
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
