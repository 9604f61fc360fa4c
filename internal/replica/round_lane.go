package replica

import (
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/peer/transport"
)

const (
	// minDatagramValidators is the size of a network from which packets, not delays, limit a round (journal/decisions/datagrams.md).
	minDatagramValidators = 64
	// A timeout stops the datagrams for datagramPause, unless minProvenUnitCount own units have taken them since the last one.
	datagramPause      = 400 * time.Millisecond
	minProvenUnitCount = 4
	// Each further failed trial doubles the pause, at most maxPauseDoublingCount times, and quadruples the units that
	// prove the datagrams, at most maxProofGrowthCount times: losses cost few rounds while other validators still use TCP.
	maxPauseDoublingCount = 5
	maxProofGrowthCount   = 2
	// minDatagramMargin is the least result of computeQuorumMargin for datagrams. An overload makes some validators
	// lag, so a higher one would select the more expensive lane and code when the processors are saturated.
	minDatagramMargin = 1.0 / 24
	// safeDatagramMargin suffices at any loss rate. A smaller margin must be marginPerLossRate times that rate, because
	// a validator misses a round if it loses its shards or its unit.
	safeDatagramMargin = 1.0 / 6
	marginPerLossRate  = 2
	// Without a load, few datagrams measure that rate and TCP costs little, so a timeout requires safeDatagramMargin for safeMarginDuration.
	safeMarginDuration = 2 * time.Minute
	// Until the end of round lastUninformedRound, a validator may hold no bundle of its era, and so cannot compute the margin.
	lastUninformedRound = 2
)

// laneState detects the loss of datagrams. After rounds in which they worked, a timeout usually has a bad leader
// as its cause, and the transfers that have waited for it should not also get the slower rounds of TCP.
type laneState struct {
	datagramUnitCount int
	// failureCount is the number of consecutive trials of datagrams that ended in a timeout.
	failureCount int
	pausedUntil  time.Duration
	// safeMarginUntil is safeMarginDuration after the last timeout that followed an own datagram.
	safeMarginUntil time.Duration
	// marginEra is one above the era of the last own unit after lastUninformedRound if that had the margin for datagrams, and otherwise 0.
	marginEra chain.Era
}

func (s *laneState) recordTimeout(now time.Duration) {
	if s.datagramUnitCount > 0 {
		s.safeMarginUntil = now + safeMarginDuration
	}
	switch {
	case s.datagramUnitCount >= minProvenUnitCount<<(2*min(s.failureCount, maxProofGrowthCount)):
		s.failureCount = 0
	case s.datagramUnitCount > 0:
		s.pausedUntil = now + datagramPause<<min(s.failureCount, maxPauseDoublingCount)
		s.failureCount++
	default:
		// No own unit was a datagram, so the timeout is no evidence of loss and must not renew a long pause.
		s.pausedUntil = max(s.pausedUntil, now+datagramPause)
	}
	s.datagramUnitCount = 0
}

// recordOwnUnit precedes the sending of a new unit.
func (r *Replica) recordOwnUnit() {
	if r.core.GetRound() > lastUninformedRound {
		if r.lane.marginEra = 0; r.hasDatagramMargin() {
			r.lane.marginEra = r.era + 1
		}
	}
	if r.selectRoundLane() == transport.LaneDatagram {
		r.lane.datagramUnitCount++
	}
}

// selectRoundLane returns the lane for a shard, a forward or the first copy of a unit. The loss of one of them
// costs nothing while the quorum has a margin. A failed attempt and repeated timeouts show that this may not hold.
func (r *Replica) selectRoundLane() transport.Lane {
	if r.validators.Len() < minDatagramValidators || r.now < r.lane.pausedUntil || r.core.GetStatus().Attempt > 0 || !r.hasDatagramMargin() {
		return transport.LaneLive
	}
	return transport.LaneDatagram
}

// hasDatagramMargin applies the last result of an era to the first rounds of the next.
func (r *Replica) hasDatagramMargin() bool {
	isInherited := r.era != 0 && r.lane.marginEra == r.era && r.core.GetRound() <= lastUninformedRound
	margin := r.computeQuorumMargin()
	if isInherited || margin >= safeDatagramMargin {
		return true
	}
	return margin >= max(minDatagramMargin, marginPerLossRate*r.config.Connections.GetDatagramLossRate()) &&
		(r.now >= r.lane.safeMarginUntil || r.core.IsLoaded())
}

// computeQuorumMargin returns the fraction of the active weight that a quorum does not need.
func (r *Replica) computeQuorumMargin() float64 {
	if r.core == nil {
		return 0
	}
	quorumWeight := 2*r.validators.TotalWeight/3 + 1
	return 1 - float64(quorumWeight)/float64(max(quorumWeight, r.core.GetStatus().ActiveWeight))
}

// sendRoundMessage sends one of the messages that selectRoundLane describes.
func (r *Replica) sendRoundMessage(encoded []byte, peers ...chain.ValidatorIndex) {
	lane := r.selectRoundLane()
	for _, peer := range peers {
		r.config.Transport.Send(transport.PeerID(peer), lane, encoded)
	}
}
