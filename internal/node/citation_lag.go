package node

import (
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/consensus/dag"
)

// If eras last less than maxShortEraDuration, a distant validator's units may all arrive after their era.
const maxShortEraDuration = 2 * time.Second

// citationTimer measures the time from a unit of this validator until it receives units that cite
// that one. It excludes stalls, so eventLog.isStaleVoter covers a validator that changes its state often.
type citationTimer struct {
	validators *chain.ValidatorSet
	self       chain.ValidatorIndex
	// The timer awaits a citation of an own unit from era and sequence on, which did not exist at startTime.
	era      chain.Era
	sequence uint32
	// startTime is zero while the timer is stopped.
	startTime time.Time
	// lag is the last round trip, or the duration of the current one if that is longer.
	lag time.Duration
	// isPaused excludes the time from measuredAt to the next measurement.
	isPaused   bool
	measuredAt time.Time
	// checkCurrency is replica.Replica.CheckCurrency.
	checkCurrency func() bool
}

func (t *citationTimer) resetTimer() { t.startTime, t.lag = time.Time{}, 0 }

func (t *citationTimer) measureLag(now time.Time, graph *dag.DAG) {
	own := graph.GetLatest(t.self)
	// A validator that is a quorum by itself cannot be behind, and may be the only one.
	if own == nil || t.validators.IsQuorum(t.validators.Weights[t.self]) {
		return
	}
	if t.isPaused && !t.startTime.IsZero() {
		t.startTime = t.startTime.Add(now.Sub(t.measuredAt))
	}
	t.isPaused, t.measuredAt = false, now
	if t.hasSpannedShortEras(now, own) && t.checkCurrency() {
		t.resetTimer()
	}
	if t.startTime.IsZero() {
		t.startTimer(now, own)
	}
	t.lag = max(t.lag, now.Sub(t.startTime))
	if graph.IsCitedByAThird(t.self, t.era, t.sequence) {
		t.lag = now.Sub(t.startTime)
		t.startTimer(now, own)
	}
}

func (t *citationTimer) startTimer(now time.Time, latestOwn *dag.Unit) {
	t.era, t.sequence, t.startTime = latestOwn.Body.Era, latestOwn.Sequence+1, now
}

func (t *citationTimer) hasSpannedShortEras(now time.Time, latestOwn *dag.Unit) bool {
	completeEraCount := time.Duration(latestOwn.Body.Era-t.era) - 1
	return !t.startTime.IsZero() && now.Sub(t.startTime) < completeEraCount*maxShortEraDuration
}

// estimateAge returns the age of the validator's latest final block, which grows until the next measurement.
func (t *citationTimer) estimateAge(now time.Time) time.Duration {
	if t.isPaused || t.measuredAt.IsZero() {
		return t.lag
	}
	return t.lag + now.Sub(t.measuredAt)
}
