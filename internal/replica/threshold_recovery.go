package replica

import (
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
)

const (
	// thresholdRecoveryTimeout ends the requests, because a peer without a heavier certificate does not respond.
	thresholdRecoveryTimeout = time.Second
	// thresholdRecoveryInterval is the time between two of those requests.
	thresholdRecoveryInterval = 100 * time.Millisecond
	// maxReportDelay is the time after a start from which a validator that has not caught up reports new heights.
	maxReportDelay = 30 * time.Second
)

// A validator that has lost data catches up with certificates that lack its own weight, and so prove lower
// thresholds than it had reported. It fetches the peers' heavier certificates before it reports new heights.
type thresholdRecoveryState struct {
	// height is the final height at the first request. deadline is 0 before it.
	height   chain.Height
	deadline time.Duration
	// isDone is set no later than hasCaughtUp, and is never cleared.
	isDone bool
}

func (r *Replica) needsThresholdRecovery() bool {
	return r.isValidator && r.recovery.hasLostHeights && r.barrier.hasLostData && !r.recovery.thresholds.isDone
}

// isReportDelayed reports whether the listener must not get new final heights yet.
func (r *Replica) isReportDelayed() bool {
	return r.needsThresholdRecovery() && !r.hasReached(r.startedAt+maxReportDelay)
}

// recoverThresholds requests heavier certificates once state is that of a current node, and returns StateCatchingUp meanwhile.
func (r *Replica) recoverThresholds(state State, reason string) (State, string) {
	if r.recovery.thresholds.isDone || (r.recovery.thresholds.deadline == 0 && !r.isCaughtUp(state)) {
		return state, reason
	}
	if r.recovery.thresholds.deadline == 0 {
		r.recovery.thresholds.height, r.recovery.thresholds.deadline = r.getDurableHeight(1), r.now+thresholdRecoveryTimeout
	}
	if !r.needsThresholdRecovery() || state == StateHalted ||
		r.getDurableHeight(chain.MaxThreshold) >= r.recovery.thresholds.height || r.hasReached(r.recovery.thresholds.deadline) {
		r.recovery.thresholds.isDone = true
		return state, reason
	}
	if r.jobs.running == nil && r.log != nil {
		r.fetchCertificatesUpTo(r.recovery.thresholds.height, thresholdRecoveryInterval)
	}
	return StateCatchingUp, "fetching the certificates of the thresholds that this validator may have reported before it lost data"
}
