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
		r.interruptionEndedAt = now
		r.fenceAllPeers(now)
	}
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
