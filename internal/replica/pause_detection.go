package replica

import "time"

const (
	// minTakeoverDuration is the least time in which a moved home starts to sign while some peer has
	// not heard of it, because its start-up waits that long for a peer that has not responded directly.
	minTakeoverDuration = 3 * time.Second
	// minPauseDuration is the shortest gap that counts as a pause.
	minPauseDuration = 2 * time.Second
	// pauseCheckInterval is the longest time for which a registered process sleeps.
	pauseCheckInterval = minPauseDuration / 4
	// On overloaded cores, the confirmations that follow a pause cause the next one. So after a pause only
	// minTakeoverDuration counts as one, until no gap of minPauseDuration has occurred for pauseBackoffResetTime.
	pauseBackoffResetTime = 30 * time.Second
)

// pauseState records when the process may have missed a takeover.
type pauseState struct {
	// pauseCheckedAt is the time of the last detectPause, and lastContactAt that of the last event from a validator.
	pauseCheckedAt, lastContactAt time.Duration
	// interruptionEndedAt is the end of the last pause, or period without such an event, of minPauseDuration or more.
	interruptionEndedAt time.Duration
	// Until pauseBackoffEndsAt, a gap below minTakeoverDuration is no pause.
	pauseBackoffEndsAt time.Duration
	// unconfirmedPauseEndedAt is the end of the last pause, or 0 once a third of the weight has confirmed the start since.
	unconfirmedPauseEndedAt time.Duration
	// weightMissingAt is the last time after an unconfirmed pause at which hasWeightForTimeout was false, or 0.
	weightMissingAt time.Duration
}

// detectPause fences all peers after a pause, because a peer that has missed a takeover keeps its connection. It
// also follows each sync, so it runs between the logging and the sending of every own unit. A slow job counts as a pause.
func (r *Replica) detectPause() {
	if r.config.GetTime == nil {
		return
	}
	now := r.config.GetTime()
	gap := now - r.pauseCheckedAt
	if r.pauseCheckedAt = now; !r.isRegistered() || gap < minPauseDuration {
		return
	}
	isPause := gap >= minTakeoverDuration || now >= r.pauseBackoffEndsAt
	if r.pauseBackoffEndsAt = now + pauseBackoffResetTime; isPause {
		r.recordPause(now)
	}
}

// detectSlowRegistration follows the completion of a registration. A peer that accepted it
// minPauseDuration ago may have registered a copy since, so that time counts as a pause.
func (r *Replica) detectSlowRegistration() {
	if r.config.GetTime == nil {
		return
	}
	if now := r.config.GetTime(); now-r.registration.beganAt >= minPauseDuration {
		r.recordPause(now)
	}
}

// recordPause requires confirmations of the start from now on.
func (r *Replica) recordPause(now time.Duration) {
	r.interruptionEndedAt = now
	r.fenceAllPeers(now)
	if !r.validators.IsQuorum(r.validators.Weights[r.self]) || r.isSoleQuorumWithPeers() {
		r.unconfirmedPauseEndedAt = now
		r.core.SetSigner(nil)
	}
}

// resumeSigning returns the signer to the core once the start is confirmed after a pause. A fence cannot
// withhold a header that was signed before that, because it can complete a certificate, which any client gets.
func (r *Replica) resumeSigning() {
	switch {
	case r.unconfirmedPauseEndedAt == 0:
	case !r.isRegistered() || r.isStartConfirmed(r.unconfirmedPauseEndedAt):
		r.unconfirmedPauseEndedAt, r.weightMissingAt = 0, 0
		r.core.SetSigner(r.getSigner())
	case !r.hasWeightForTimeout(r.sumConfirmedWeights(r.unconfirmedPauseEndedAt)):
		r.weightMissingAt = r.now
	}
}

// isConfirmationAwaited reports whether the core's rounds wait for resumeSigning, so that the validator misses none.
func (r *Replica) isConfirmationAwaited() bool {
	return r.unconfirmedPauseEndedAt != 0 && !r.hasReached(r.unconfirmedPauseEndedAt+missingConfirmationTimeout)
}

func (r *Replica) schedulePauseCheck() {
	if r.config.GetTime != nil && r.isRegistered() {
		r.deadline = min(r.deadline, r.now+pauseCheckInterval)
	}
}

// recordContact follows each message and connection from a validator.
func (r *Replica) recordContact() {
	if r.now-r.lastContactAt >= minPauseDuration {
		r.interruptionEndedAt = max(r.interruptionEndedAt, r.now)
	}
	r.lastContactAt = r.now
}
