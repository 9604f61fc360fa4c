package freshness

import (
	"sync/atomic"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
)

const (
	// MaxAge is the age at which a node's state is stale, unless maxIdleRounds take longer.
	MaxAge        = 10 * time.Second
	maxIdleRounds = 8
	// A stale state is current again below resumptionPercent of that age, and the ReadIndex
	// runs once it has been stale or above renewalPercent for the renewal delay.
	resumptionPercent, renewalPercent = 30, 50
	// The renewal delay spares a large network the messages while it resumes with blocks that repeat their parent's time.
	// The longer limit applies to a stale state without new blocks, which all nodes have together after a power loss.
	renewalDelayPerValidator              = 20 * time.Millisecond
	maxRenewalDelay, maxStaleRenewalDelay = 2 * time.Second, 8 * time.Second
	// UpdateInterval is the longest time between two calls of Tracker.Update in a node that serves clients.
	UpdateInterval = time.Second
	// MaxUpdateGap is the time without such a call, as in a paused process, after which the state is stale.
	MaxUpdateGap = 5 * time.Second
)

// Tracker decides whether a node's state is stale. A final block covers all that was final before its time, and
// before it arrived. Where block times fall short, as with a fast clock, a ReadIndex gives the time instead.
//
// It reads only the wall clock, which also runs during system sleep. IsStale is safe for concurrent use.
type Tracker struct {
	maxAge, renewalDelay time.Duration
	// height is that of the last block, which shows that the state was current at blockTime.
	height    chain.Height
	blockTime chain.Timestamp
	// renewAt is the Evidence.Now from which a renewal is due, or -1 if none would help.
	renewAt time.Duration
	age     time.Duration
	// staleFrom holds a chain.Timestamp.
	staleFrom atomic.Uint64
}

// Evidence is the input of Tracker.Update.
type Evidence struct {
	Now      time.Duration
	WallTime chain.Timestamp
	// LastCommit is that of the last final block that the node has executed.
	LastCommit chain.Commit
	// ConfirmedTime is a wall time at which the node is known to have been current by other means, or 0.
	ConfirmedTime chain.Timestamp
	// CouldServe is false if the node is out of service whatever its age.
	CouldServe bool
}

// ComputeMaxAge returns the age at which a state is stale.
func ComputeMaxAge(idleRound time.Duration) time.Duration {
	return max(MaxAge, maxIdleRounds*idleRound)
}

// NewTracker returns a Tracker whose state is stale.
func NewTracker(idleRound time.Duration, validatorCount int) *Tracker {
	renewalDelay := min(time.Duration(validatorCount)*renewalDelayPerValidator, maxStaleRenewalDelay)
	return &Tracker{maxAge: ComputeMaxAge(idleRound), renewalDelay: renewalDelay, renewAt: -1}
}

// Update recomputes the age of the state.
func (t *Tracker) Update(evidence Evidence) {
	wallTime := evidence.WallTime
	hasNewBlock := evidence.LastCommit.Height != t.height
	if commit := &evidence.LastCommit; hasNewBlock {
		t.height, t.blockTime = commit.Height, commit.Time
		if commit.Time == 0 {
			// Blocks of rules versions 0 and 1 have no time.
			t.blockTime = wallTime
		}
	}
	t.blockTime = min(t.blockTime, wallTime)
	currentTime := t.blockTime
	// A time from before a step back of the clock would hide the age.
	if evidence.ConfirmedTime <= wallTime {
		currentTime = max(currentTime, evidence.ConfirmedTime)
	}
	t.age = wallTime.Sub(currentTime)
	staleFrom := currentTime.Add(t.maxAge)
	switch {
	case t.IsStale(wallTime) && t.age > t.maxAge*resumptionPercent/100:
		staleFrom = 0
	case evidence.CouldServe:
		staleFrom = min(staleFrom, wallTime.Add(MaxUpdateGap))
	}
	t.staleFrom.Store(uint64(staleFrom))
	if !evidence.CouldServe || (!t.IsStale(wallTime) && t.age < t.maxAge*renewalPercent/100) {
		t.renewAt = -1
	} else if t.renewAt < 0 {
		t.renewAt = evidence.Now + t.renewalDelay
	}
	if hasNewBlock || !t.IsStale(wallTime) {
		t.renewAt = min(t.renewAt, evidence.Now+maxRenewalDelay)
	}
}

// IsStale reports whether the state is too old at wallTime, even if Update has not run since.
func (t *Tracker) IsStale(wallTime chain.Timestamp) bool {
	return uint64(wallTime) >= t.staleFrom.Load()
}

// GetAge returns an upper bound of the age of the state at the last Update.
func (t *Tracker) GetAge() time.Duration { return t.age }

// NeedsRenewal reports whether a ReadIndex should run at now.
func (t *Tracker) NeedsRenewal(now time.Duration) bool {
	return t.renewAt >= 0 && now >= t.renewAt
}

// ComputeDeadline returns the time of the next Update in a node that could serve.
func (t *Tracker) ComputeDeadline(now time.Duration, wallTime chain.Timestamp) time.Duration {
	deadline := now + UpdateInterval
	if !t.IsStale(wallTime) {
		deadline = min(deadline, now+chain.Timestamp(t.staleFrom.Load()).Sub(wallTime))
	}
	if t.renewAt >= 0 && !t.NeedsRenewal(now) {
		deadline = min(deadline, t.renewAt)
	}
	return deadline
}
