package replica

import (
	"bytes"
	"maps"
	"slices"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/consensus/wire"
	"github.com/bulrush-network/bulrush/internal/peer/transport"
	"github.com/bulrush-network/bulrush/internal/replica/aggregation"
)

// confirmationInterval is the time between registration requests to an unconfirmed peer.
const confirmationInterval = 250 * time.Millisecond

// oldPeerFencingDelay replaces the confirmation of a peer without registration, so that other peers can report a later start first.
const oldPeerFencingDelay = 3 * time.Second

// While a process is paused or cut off, a copy of its home can take over and sign its next sequences.
// The peers then have replaced their connections. So on each new connection, the process
// sends no unit or evidence until that peer has confirmed that it knows no later start.
type fencingState struct {
	unconfirmedPeers map[chain.ValidatorIndex]bool
	confirmationAt   time.Duration
	// oldPeerFencedUntil has the end of oldPeerFencingDelay for each of unconfirmedPeers.
	oldPeerFencedUntil map[chain.ValidatorIndex]time.Duration
	// connectionKeys identifies the last connection to each peer that HandleConnected has seen.
	connectionKeys map[transport.PeerID][]byte
	// isSuperseded is set once a process that has signed learns of another one. It then withholds them from every peer.
	isSuperseded bool
	// unverifiedUnitID is the validator's latest unit at the time it learned that another process may have signed in that era.
	unverifiedUnitID chain.Hash
}

// markOwnUnitsUnverified records that the logged own units may conflict with units of another process.
func (r *Replica) markOwnUnitsUnverified() {
	if latest := r.getHighestHeader(r.self); latest != nil {
		r.unverifiedUnitID = latest.ID
	}
}

// mayHoldConflictingUnit reports whether sending the DAG could get the key banned. Unlike isSuperseded, it is derived
// again after a restart. Without evidence it ends with the era, or once a received unit extends the own chain.
func (r *Replica) mayHoldConflictingUnit() bool {
	if r.core == nil {
		return false
	}
	latest := r.core.GetDAG().GetLatest(r.self)
	return r.core.IsOwnKeyFaulty() || r.findEvidence(r.self) != nil ||
		(r.isAbstaining() && latest != nil && latest.ID == r.unverifiedUnitID)
}

func (r *Replica) getConnectionKey(peer transport.PeerID) []byte {
	if r.config.GetConnectionKey == nil {
		return nil
	}
	return r.config.GetConnectionKey(peer)
}

// isUnconfirmed includes a connection whose event is still queued, because the transport already sends on it.
func (r *Replica) isUnconfirmed(peer transport.PeerID) bool {
	return int(peer) < r.validators.Len() && (r.unconfirmedPeers[chain.ValidatorIndex(peer)] ||
		(r.isRegistered() && !bytes.Equal(r.getConnectionKey(peer), r.connectionKeys[peer])))
}

// requireConfirmation follows a new connection to peer.
func (r *Replica) requireConfirmation(peer chain.ValidatorIndex) {
	if r.connectionKeys == nil {
		r.connectionKeys = map[transport.PeerID][]byte{}
	}
	r.connectionKeys[transport.PeerID(peer)] = r.getConnectionKey(transport.PeerID(peer))
	if !r.isRegistered() {
		return
	}
	if len(r.unconfirmedPeers) == 0 {
		r.unconfirmedPeers, r.confirmationAt = map[chain.ValidatorIndex]bool{}, r.now+confirmationInterval
		r.oldPeerFencedUntil = map[chain.ValidatorIndex]time.Duration{}
	}
	r.unconfirmedPeers[peer], r.oldPeerFencedUntil[peer] = true, r.now+oldPeerFencingDelay
}

func (r *Replica) confirmPeer(peer chain.ValidatorIndex) {
	if r.unconfirmedPeers[peer] && r.isRunning {
		r.core.HandleConnected(peer)
	}
	delete(r.unconfirmedPeers, peer)
}

func (r *Replica) repeatConfirmationRequests() {
	if len(r.unconfirmedPeers) == 0 || !r.hasReached(r.confirmationAt) {
		return
	}
	r.confirmationAt = r.now + confirmationInterval
	r.deadline = min(r.deadline, r.confirmationAt)
	for _, peer := range slices.Sorted(maps.Keys(r.unconfirmedPeers)) {
		if r.isConnected(peer) {
			r.requestRegistration(peer)
		}
	}
}

// isFenced reports whether a message of kind must not be sent to peer.
func (r *Replica) isFenced(peer transport.PeerID, kind wire.Kind) bool {
	switch kind {
	case wire.KindUnits, wire.KindProposal, wire.KindShard, wire.KindUnitResponse, wire.KindEvidenceResponse,
		aggregation.KindSealed, aggregation.KindAggregate, kindBanResponse:
		return r.isSuperseded || r.isUnconfirmed(peer) || r.mayHoldConflictingUnit()
	}
	return false
}
