package pacemaker

import "time"

// The estimator learns only from leaders that succeed. If the delay to a quorum jumps far above the
// timeout, every collector proposes before it hears the others, so no block gets a majority and the
// estimate stays low. A floor under the timeout therefore doubles while such rounds certify nothing.
const (
	// failedRoundAttempt is the attempt from which a round counts as failed.
	failedRoundAttempt = 2
	// toleratedFailureCount is the number of failed rounds that leave the floor at 0.
	toleratedFailureCount = 1
	// maxFloorResetCount limits the returns that remove the floor, because hostile validators can return at will.
	maxFloorResetCount = 1
)

// floorState is reset by each certificate.
type floorState struct {
	failedRoundCount, floorResetCount int
	hasCompetingProposals             bool
	timeoutFloor, previousTimeoutLag  time.Duration
}

// RecordCompetingProposals records that two leaders have proposed in one round. Without that, failed
// rounds are due to absent leaders, and a longer timeout would only delay their backups.
func (p *Pacemaker) RecordCompetingProposals() { p.hasCompetingProposals = true }

// raiseTimeoutFloor accounts for the round that ends. The floor rises to at most the timeout that
// the round's duration, without the backoff, would give as the estimate.
func (p *Pacemaker) raiseTimeoutFloor(now time.Duration) {
	// No timeout expires during a sync or a task. One late timeout may be a pause, but those of two
	// successive rounds measure the validator's own steps, which a timeout must cover.
	p.timeoutFloor = max(p.timeoutFloor, min(p.timeoutLag, p.previousTimeoutLag)*timeoutPercent/100)
	p.previousTimeoutLag = p.timeoutLag
	if p.attempt < failedRoundAttempt {
		return
	}
	p.failedRoundCount++
	if p.failedRoundCount <= toleratedFailureCount || !p.hasCompetingProposals {
		return
	}
	duration := now - p.enteredAt
	if p.backoff == backoffActive {
		duration -= p.getDelayedRoundDuration()
	}
	p.timeoutFloor = max(p.timeoutFloor, min(2*p.GetTimeout(), duration*timeoutPercent/100))
}

// resetFloorForReturn removes the floor, because the absence of a validator may explain the failed rounds.
func (p *Pacemaker) resetFloorForReturn() {
	if p.timeoutFloor != 0 && p.floorResetCount < maxFloorResetCount {
		p.floorResetCount++
		p.resetTimeoutFloor()
	}
}

func (p *Pacemaker) resetTimeoutFloor() {
	p.floorState = floorState{floorResetCount: p.floorResetCount}
}
