package pacemaker

import (
	"slices"
	"time"
)

const (
	// delaySampleCount is the number of recent rounds that the estimate covers.
	delaySampleCount = 15
	// delayPercentile selects the estimate among them.
	delayPercentile = 40
	// slowStreakLength is the number of slow rounds in succession that raise the estimate at once.
	slowStreakLength = 3
	// recentSampleCount is the number of rounds that GetUpperEstimate covers.
	recentSampleCount = 6
	// maxGrowthPercent limits the estimate in percent of the one before the last sample.
	maxGrowthPercent = 150
)

// DelayEstimator estimates the duration of a round with one of the better leaders. Each round has
// one sample and one leader, so a third of the weight does not reach the percentile.
//
// A sudden load slows every round, and the timeout must follow before backup leaders add to the load.
// So the estimate also grows while all of the latest rounds are slow. One fast round undoes that.
type DelayEstimator struct {
	samples  []time.Duration
	estimate time.Duration
}

// NewDelayEstimator returns an estimator that starts at initial.
func NewDelayEstimator(initial time.Duration) *DelayEstimator {
	return &DelayEstimator{samples: slices.Repeat([]time.Duration{initial}, slowStreakLength-1), estimate: initial}
}

// AddSample records the duration of one round.
func (e *DelayEstimator) AddSample(duration time.Duration) {
	if len(e.samples) == delaySampleCount {
		e.samples = slices.Delete(e.samples, 0, 1)
	}
	e.samples = append(e.samples, duration)
	percentile := slices.Sorted(slices.Values(e.samples))[(len(e.samples)-1)*delayPercentile/100]
	streak := slices.Min(e.samples[len(e.samples)-slowStreakLength:])
	// The added millisecond lets the estimate leave a value near zero.
	e.estimate = min(max(percentile, streak), e.estimate*maxGrowthPercent/100+time.Millisecond)
}

// GetUpperEstimate returns the second longest of the latest rounds, so one slow leader does not raise it.
func (e *DelayEstimator) GetUpperEstimate() time.Duration {
	recent := slices.Sorted(slices.Values(e.samples[max(0, len(e.samples)-recentSampleCount):]))
	return recent[len(recent)-2]
}

// GetEstimate returns the estimate.
func (e *DelayEstimator) GetEstimate() time.Duration { return e.estimate }
