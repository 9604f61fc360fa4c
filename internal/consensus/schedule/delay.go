package schedule

import (
	"slices"
	"time"
)

// delaySampleCount is the number of recent rounds that the estimate covers.
const delaySampleCount = 15

// DelayEstimator estimates the duration of a round as the median of recent
// rounds. Each round has one sample and one leader, so a minority of slow
// leaders cannot raise the estimate above the slowest honest round.
type DelayEstimator struct {
	samples []time.Duration
	median  time.Duration
}

// NewDelayEstimator returns an estimator that starts at initial.
func NewDelayEstimator(initial time.Duration) *DelayEstimator {
	return &DelayEstimator{samples: []time.Duration{initial, initial}, median: initial}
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

// GetEstimate returns the median duration.
func (e *DelayEstimator) GetEstimate() time.Duration { return e.median }
