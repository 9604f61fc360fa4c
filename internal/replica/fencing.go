package replica

import (
	"bytes"
	"maps"
	"slices"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/consensus/wire"
	"github.com/bulrush-network/bulrush/internal/peer/tokenbucket"
	"github.com/bulrush-network/bulrush/internal/peer/transport"
	"github.com/bulrush-network/bulrush/internal/replica/aggregation"
)

const (
	// maxQueuedFenceBytes and maxQueuedFenceAge limit peerFence.queuedMessages.
	maxQueuedFenceBytes = 1 << 20
	maxQueuedFenceAge   = 2 * time.Second
	// Reconnecting peers cause at most confirmationSeriesRate series of requests to all peers a second.
	confirmationSeriesRate, confirmationSeriesBurst = 1, 4
)

// peerFence keeps units and evidence from one peer.
type peerFence struct {
	// The peer must confirm the start at or after beganAt, unless that is 0, and a third of the weight at or after thirdSince.
	beganAt, thirdSince time.Duration
	// queuedMessages are sent when the fence of a pause ends, so that a slow process loses no proposal.
	queuedMessages []queuedMessage
	freeBytes      int
}

type queuedMessage struct {
	queuedAt time.Duration
	lane     transport.Lane
	encoded  []byte
}

// While a process is paused or cut off, a copy of its home can take over and sign its next sequences. So after a
// pause, and on each new connection, the process sends no unit or evidence until a third of the weight has confirmed,
// since the last interruption, that it knows no later start. The peer of a new connection must confirm that too.
type fencingState struct {
	fences map[chain.ValidatorIndex]*peerFence
	// confirmations is indexed by validator.
	confirmations []peerConfirmation
	// fenceCheckAt is the time of the next check of fences.
	fenceCheckAt time.Duration
	// lacksConfirmations is set while a fence needs other peers' responses from confirmationsSince on.
	lacksConfirmations bool
	confirmationsSince time.Duration
	seriesRepeatAt     time.Duration
	confirmationSeries tokenbucket.Bucket
	// connectionKeys identifies the last connection to each peer that HandleConnected has seen.
	connectionKeys map[transport.PeerID][]byte
	// isSuperseded is set once a process that has signed learns of another one. It then withholds them from every peer.
	isSuperseded bool
	// unverifiedUnitID is the validator's latest unit at the time it learned that another process may have signed in that era.
	unverifiedUnitID chain.Hash
}

func newFencingState(validatorCount int) fencingState {
	return fencingState{
		fences: map[chain.ValidatorIndex]*peerFence{}, confirmations: make([]peerConfirmation, validatorCount),
		confirmationSeries: tokenbucket.New(confirmationSeriesRate, confirmationSeriesBurst), connectionKeys: map[transport.PeerID][]byte{},
	}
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
	return int(peer) < r.validators.Len() && (r.fences[chain.ValidatorIndex(peer)] != nil ||
		(r.isRegistered() && !bytes.Equal(r.getConnectionKey(peer), r.connectionKeys[peer])))
}

// requireConfirmation follows a new connection to peer.
func (r *Replica) requireConfirmation(peer chain.ValidatorIndex) {
	r.connectionKeys[transport.PeerID(peer)], r.confirmations[peer].connectedAt = r.getConnectionKey(transport.PeerID(peer)), r.now
	r.recordContact()
	delete(r.supersededConnections, peer)
	if !r.isRegistered() {
		return
	}
	fence := &peerFence{beganAt: r.now, thirdSince: r.interruptionEndedAt}
	if r.isOldPeer(peer) {
		fence.thirdSince = max(fence.thirdSince, r.now)
	}
	r.fences[peer], r.fenceCheckAt = fence, r.now
}

func (r *Replica) fenceAllPeers(pauseEndedAt time.Duration) {
	for _, peer := range r.listUnbannedPeers() {
		if r.fences[peer] == nil {
			r.fences[peer] = &peerFence{freeBytes: maxQueuedFenceBytes}
		}
		r.fences[peer].thirdSince = pauseEndedAt
	}
	r.fenceCheckAt, r.deadline = r.now, r.now
}

// advanceFences ends the fences that have their confirmations, and requests the missing ones.
func (r *Replica) advanceFences() {
	if len(r.fences) == 0 {
		r.lacksConfirmations = false
		return
	}
	if !r.hasReached(max(r.fenceCheckAt, r.interruptionEndedAt)) {
		return
	}
	r.fenceCheckAt = r.now + minConfirmationInterval
	r.deadline = min(r.deadline, r.fenceCheckAt)
	var requiredSince time.Duration
	r.lacksConfirmations = false
	isConfirmedSince, areStartsAbandoned := map[time.Duration]bool{}, r.areLaterStartsAbandoned()
	for _, peer := range slices.Sorted(maps.Keys(r.fences)) {
		fence := r.fences[peer]
		if !r.isConnected(peer) {
			fence.queuedMessages = nil
			continue
		}
		if _, isCached := isConfirmedSince[fence.thirdSince]; !isCached {
			isConfirmedSince[fence.thirdSince] = r.isStartConfirmed(fence.thirdSince)
		}
		switch {
		case areStartsAbandoned && r.hasRespondedSince(peer, max(fence.beganAt, fence.thirdSince)) &&
			r.now >= fence.thirdSince+missingConfirmationTimeout:
			r.endFence(peer)
		case !isConfirmedSince[fence.thirdSince]:
			r.lacksConfirmations, requiredSince = true, max(requiredSince, fence.thirdSince)
		case r.isOldPeer(peer) || fence.beganAt == 0:
			r.endFence(peer)
		case !r.hasRespondedSince(peer, fence.beganAt):
		case !r.hasReportedLaterStart(peer) || r.isLaterStartRefuted(fence.beganAt):
			r.endFence(peer)
		default:
			r.lacksConfirmations, requiredSince = true, max(requiredSince, fence.beganAt)
		}
		if fence.beganAt != 0 {
			r.requestConfirmation(peer, fence.beganAt)
		}
	}
	if r.lacksConfirmations {
		r.requestConfirmationSeries(requiredSince)
	}
}

func (r *Replica) endFence(peer chain.ValidatorIndex) {
	queuedMessages := r.fences[peer].queuedMessages
	delete(r.fences, peer)
	for _, message := range queuedMessages {
		if r.now-message.queuedAt <= maxQueuedFenceAge {
			r.sendUnlessFenced(transport.PeerID(peer), message.lane, message.encoded)
		}
	}
	if r.isRunning {
		r.core.HandleConnected(peer)
	}
}

// sendUnlessFenced reports whether it has sent encoded, or queued it until the end of the fence.
func (r *Replica) sendUnlessFenced(peer transport.PeerID, lane transport.Lane, encoded []byte) bool {
	if !r.isFenced(peer, encoded[0]) {
		r.config.Transport.Send(peer, lane, encoded)
		return true
	}
	fence := r.fences[chain.ValidatorIndex(peer)]
	if !r.isValidatorLink(peer) || fence == nil || len(encoded) > fence.freeBytes {
		return false
	}
	fence.freeBytes -= len(encoded)
	fence.queuedMessages = append(fence.queuedMessages, queuedMessage{r.now, lane, encoded})
	return true
}

// isFenced reports whether a message of kind must not be sent to peer.
func (r *Replica) isFenced(peer transport.PeerID, kind wire.Kind) bool {
	return canCarryOwnUnits(kind) && (r.isSuperseded || r.isUnconfirmed(peer) || r.mayHoldConflictingUnit())
}

func canCarryOwnUnits(kind wire.Kind) bool {
	switch kind {
	case wire.KindUnits, wire.KindProposal, wire.KindShard, wire.KindUnitResponse, wire.KindEvidenceResponse,
		aggregation.KindSealed, aggregation.KindAggregate, kindBanResponse:
		return true
	}
	return false
}
