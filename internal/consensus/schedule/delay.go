package schedule

import (
	"math"
	"slices"
	"time"
)

const (
	// delaySampleCount is the number of recent rounds that the estimate covers.
	delaySampleCount = 15
	// maxCongestionShift limits the doubling of the estimate.
	maxCongestionShift = 3
)

// DelayEstimator estimates the duration of a round as the median of recent
// rounds. Each round has one sample and one leader, so a minority of slow
// leaders cannot raise the estimate above the slowest honest round.
type DelayEstimator struct {
	samples []time.Duration
	median  time.Duration
	// congestionShift is the number of doublings that rounds on time have not undone yet.
	congestionShift int
	// congestionLimit is the highest estimate that doubling can cause.
	congestionLimit time.Duration
}

// NewDelayEstimator returns an estimator that starts at initial.
func NewDelayEstimator(initial time.Duration) *DelayEstimator {
	return &DelayEstimator{samples: []time.Duration{initial, initial}, median: initial, congestionLimit: math.MaxInt64}
}

// NoteCongestion doubles the estimate. Rounds that time out yield no samples, and the work that
// their timeouts cause would otherwise keep an overloaded network timing out (journal/congestion.md).
func (e *DelayEstimator) NoteCongestion() {
	e.congestionShift = min(e.congestionShift+1, maxCongestionShift)
}

// SetCongestionLimit limits the estimate that congestion can cause. It does not limit the median.
func (e *DelayEstimator) SetCongestionLimit(limit time.Duration) { e.congestionLimit = limit }

// NoteTimelyRound undoes one doubling if a round of duration would have met the halved timeout.
func (e *DelayEstimator) NoteTimelyRound(duration time.Duration) {
	if e.congestionShift > 0 && duration < e.median<<e.congestionShift {
		e.congestionShift--
	}
}

// AddSample records the duration of one round.
func (e *DelayEstimator) AddSample(duration time.Duration) {
	if len(e.samples) == delaySampleCount {
		e.samples = slices.Delete(e.samples, 0, 1)
	}
	e.samples = append(e.samples, duration)
	sorted := slices.Clone(e.samples)
	slices.Sort(sorted)
	e.median = sorted[len(sorted)/2]
}

// IsCongested reports whether any doubling remains.
func (e *DelayEstimator) IsCongested() bool { return e.congestionShift > 0 }

// GetMedian returns the median duration.
func (e *DelayEstimator) GetMedian() time.Duration { return e.median }

// GetEstimate returns the median duration, doubled for each sign of congestion up to the limit.
func (e *DelayEstimator) GetEstimate() time.Duration {
	return max(e.median, min(e.median<<e.congestionShift, e.congestionLimit))
}
