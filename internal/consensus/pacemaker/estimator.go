package pacemaker

import (
	"cmp"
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
	// A payload lengthens the timeout only from minTypicalPayloadBytes on, and to maxPayloadPercent at most.
	minTypicalPayloadBytes, maxPayloadPercent = 128 << 10, 250
)

// DelayEstimator estimates the duration of a round with one of the better leaders. Each round has
// one sample and one leader, so a third of the weight does not reach the percentile.
//
// A sudden load slows every round, and the timeout must follow before backup leaders add to the load.
// So the estimate also grows while all of the latest rounds are slow. One fast round undoes that.
type DelayEstimator struct {
	samples  []time.Duration
	estimate time.Duration
	// payloadSizes has the payload that began each of the recent rounds.
	payloadSizes []int
}

// NewDelayEstimator returns an estimator that starts at initial.
func NewDelayEstimator(initial time.Duration) *DelayEstimator {
	return &DelayEstimator{
		samples: slices.Repeat([]time.Duration{initial}, slowStreakLength-1), estimate: initial, payloadSizes: make([]int, slowStreakLength),
	}
}

// AddSample records the duration of one round.
func (e *DelayEstimator) AddSample(duration time.Duration) {
	e.samples = appendRecent(e.samples, duration)
	// The added millisecond lets the estimate leave a value near zero.
	e.estimate = min(selectTypical(e.samples), e.estimate*maxGrowthPercent/100+time.Millisecond)
}

// addPayload records the payload that begins a round, and returns the expected duration of that round in percent of the
// estimate. The estimate follows larger payloads three rounds late, and payloads take about half of a loaded round.
func (e *DelayEstimator) addPayload(size int) (percent time.Duration) {
	typicalSize := max(selectTypical(e.payloadSizes), minTypicalPayloadBytes)
	e.payloadSizes = appendRecent(e.payloadSizes, size)
	return time.Duration(min(max(100, 50+50*size/typicalSize), maxPayloadPercent))
}

func appendRecent[Value any](values []Value, value Value) []Value {
	if len(values) == delaySampleCount {
		values = slices.Delete(values, 0, 1)
	}
	return append(values, value)
}

// selectTypical returns the percentile of values, or the least of the latest ones if that is more.
func selectTypical[Value cmp.Ordered](values []Value) Value {
	percentile := slices.Sorted(slices.Values(values))[(len(values)-1)*delayPercentile/100]
	return max(percentile, slices.Min(values[len(values)-slowStreakLength:]))
}

// GetUpperEstimate returns the second longest of the latest rounds, so one slow leader does not raise it.
func (e *DelayEstimator) GetUpperEstimate() time.Duration {
	recent := slices.Sorted(slices.Values(e.samples[max(0, len(e.samples)-recentSampleCount):]))
	return recent[len(recent)-2]
}

// GetEstimate returns the estimate.
func (e *DelayEstimator) GetEstimate() time.Duration { return e.estimate }
