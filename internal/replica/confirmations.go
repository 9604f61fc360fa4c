package replica

import (
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/peer/transport"
)

// A peer confirms a start by a registration response without a later start id. A confirmation counts from the time of
// its request, because the response may have waited in a buffer during a pause. For that, a registered process
// sends a probe: a request at position zero, which no peer records, with the time as its token.
const (
	// The time between two requests to one peer grows from minConfirmationInterval to maxConfirmationInterval.
	minConfirmationInterval, maxConfirmationInterval = 250 * time.Millisecond, time.Second
	// missingConfirmationTimeout is the time that further peers get to report a later start, if the
	// process has a quorum but no third can confirm it.
	missingConfirmationTimeout = 3 * time.Second
	// The first requests of a series go to firstSeriesPercent of the weight, and to at least minSeriesPeerCount peers.
	firstSeriesPercent, minSeriesPeerCount = 45, 16
)

// peerConfirmation holds the times of the registration requests to one peer.
type peerConfirmation struct {
	connectedAt, requestedAt time.Duration
	// respondedAt is the time of the latest request that has a response.
	respondedAt time.Duration
	report      startReport
}

// hasRespondedSince reports whether peer has responded to a registration request that was sent at or after since.
func (r *Replica) hasRespondedSince(peer chain.ValidatorIndex, since time.Duration) bool {
	_, hasResponded := r.registration.registeredIDs[peer]
	return hasResponded && r.confirmations[peer].respondedAt >= since
}

func (r *Replica) hasReportedLaterStart(peer chain.ValidatorIndex) bool {
	return r.registration.registeredIDs[peer].comparePosition(r.ownStart.id) > 0
}

func (r *Replica) isOldPeer(peer chain.ValidatorIndex) bool {
	return r.isConnected(peer) && r.config.LacksRegistration(transport.PeerID(peer))
}

// confirmedWeights excludes the validator itself.
type confirmedWeights struct {
	// upgraded has confirmed the start, and old is connected with a release that cannot.
	upgraded, old chain.Weight
	// isAwaitingPeer is set if another connected peer has not confirmed it.
	isAwaitingPeer bool
}

func (r *Replica) sumConfirmedWeights(since time.Duration) (sums confirmedWeights) {
	for index, weight := range r.validators.Weights {
		switch peer := chain.ValidatorIndex(index); {
		case peer == r.self:
		case r.isOldPeer(peer):
			sums.old += weight
		case r.hasRespondedSince(peer, since) && !r.hasReportedLaterStart(peer):
			sums.upgraded += weight
		case r.isConnected(peer):
			sums.isAwaitingPeer = true
		}
	}
	return sums
}

// intersectsEveryQuorum reports whether weight is at least a third.
func (r *Replica) intersectsEveryQuorum(weight chain.Weight) bool {
	return !r.validators.IsQuorum(r.validators.TotalWeight - weight)
}

// isStartConfirmed reports whether a third of the weight has confirmed the start at or after since, so that no quorum had
// registered a later one. Old peers, or the validator's own weight, can make a quorum without such a third. A timeout then replaces it.
func (r *Replica) isStartConfirmed(since time.Duration) bool {
	sums := r.sumConfirmedWeights(since)
	reachedWeight := sums.upgraded
	// After a pause, the connection to an old peer may be dead, or may precede that to a peer with a later start.
	if r.unconfirmedPauseEndedAt == 0 {
		reachedWeight += sums.old
	}
	switch {
	case r.intersectsEveryQuorum(sums.upgraded):
		return true
	case r.validators.IsQuorum(r.validators.Weights[r.self]+reachedWeight) && sums.upgraded != 0 &&
		(!sums.isAwaitingPeer || r.intersectsEveryQuorum(reachedWeight)):
		return true
	case r.hasUnrefutedTakeoverReport(since):
		return false
	default:
		return r.hasWeightForTimeout(sums) && r.hasReached(max(since, r.weightMissingAt)+missingConfirmationTimeout)
	}
}

// hasWeightForTimeout reports whether missingConfirmationTimeout can replace the confirmations that sums lacks.
func (r *Replica) hasWeightForTimeout(sums confirmedWeights) bool {
	return r.validators.IsQuorum(r.validators.Weights[r.self]+sums.upgraded+sums.old) || r.intersectsEveryQuorum(sums.upgraded+sums.old)
}

// isLaterStartRefuted reports whether a quorum, which includes a third of other validators, has confirmed the start at or after since.
func (r *Replica) isLaterStartRefuted(since time.Duration) bool {
	sums := r.sumConfirmedWeights(since)
	return r.intersectsEveryQuorum(sums.upgraded) && r.validators.IsQuorum(r.validators.Weights[r.self]+sums.upgraded+sums.old)
}

// requestConfirmation sends a request if peer lacks a response from since on, and the last request is not recent.
func (r *Replica) requestConfirmation(peer chain.ValidatorIndex, since time.Duration) {
	times := &r.confirmations[peer]
	if r.hasRespondedSince(peer, since) || !r.isConnected(peer) || r.isOldPeer(peer) || r.now < since {
		return
	}
	interval := min(max(times.requestedAt-since, minConfirmationInterval), maxConfirmationInterval)
	switch {
	case times.requestedAt >= since && r.now < times.requestedAt+interval:
	case times.connectedAt >= since:
		r.requestRegistration(peer)
	default:
		times.requestedAt = r.now
		r.sendEncoded(peer, encodeProbe(r.now))
	}
}

// requestConfirmationSeries requests the confirmations from requiredSince on. It repeats no request while responses arrive.
func (r *Replica) requestConfirmationSeries(requiredSince time.Duration) {
	isFirst := requiredSince > r.confirmationsSince && r.confirmationSeries.TryTakeTokens(r.now, 1)
	switch {
	case isFirst:
		r.confirmationsSince, r.seriesRepeatAt = requiredSince, r.now+minConfirmationInterval
	case r.isRepeatDue(r.seriesRepeatAt, r.registration.lastResponseAt):
		r.seriesRepeatAt = r.now + maxConfirmationInterval
	default:
		return
	}
	var requestedWeight chain.Weight
	for offset := 1; offset < r.validators.Len(); offset++ {
		if isFirst && offset > minSeriesPeerCount && r.validators.ToPercent(requestedWeight) >= firstSeriesPercent {
			return
		}
		if peer := chain.ValidatorIndex((int(r.self) + offset) % r.validators.Len()); r.isConnected(peer) && !r.isOldPeer(peer) {
			r.requestConfirmation(peer, r.confirmationsSince)
			requestedWeight += r.validators.Weights[peer]
		}
	}
}

func encodeProbe(requestedAt time.Duration) []byte {
	return encodeRegistrationRequest(startID{token: uint64(requestedAt)})
}
