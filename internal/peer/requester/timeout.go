package requester

import (
	"cmp"
	"slices"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/peer/transport"
)

const (
	// maxSampleCount is the number of distinct peers whose last response time is kept.
	maxSampleCount = 15
	// timeoutFactor is the ratio of the timeout to the median response time.
	timeoutFactor = 3
	// timeoutsPerDoubling is the number of timeouts without any response that double the timeout.
	timeoutsPerDoubling = 3
)

type sample struct {
	peer         transport.PeerID
	responseTime time.Duration
	isAttracted  bool
}

// timeoutEstimator follows the median, by weight, of the response times of recent peers.
type timeoutEstimator struct {
	config Config
	value  time.Duration
	// samples is ordered by age, oldest first.
	samples []sample
	// timeoutCount counts the timeouts of the attempts that were sent since countedFrom,
	// which is the time of the last response, doubling or halving.
	timeoutCount int
	countedFrom  time.Duration
}

func newTimeoutEstimator(config Config) timeoutEstimator {
	return timeoutEstimator{config: config, value: config.MinTimeout}
}

func (e *timeoutEstimator) recordTimeout(now, sentAt time.Duration) {
	if sentAt < e.countedFrom || e.tryHalveTimeout(now) {
		return
	}
	e.timeoutCount++
	if e.timeoutCount == timeoutsPerDoubling {
		e.value = max(e.value, min(2*e.value, e.config.MaxBackoff))
		e.timeoutCount, e.countedFrom = 0, now
	}
}

// tryHalveTimeout applies Config.HalvesStaleTimeout, and reports whether the timeout has fallen.
func (e *timeoutEstimator) tryHalveTimeout(now time.Duration) bool {
	lowerBound := max(e.config.MaxBackoff, e.config.MinTimeout)
	if !e.config.HalvesStaleTimeout || e.value <= lowerBound {
		return false
	}
	e.value = max(e.value/2, lowerBound)
	e.timeoutCount, e.countedFrom = 0, now
	return true
}

func (e *timeoutEstimator) recordResponse(now time.Duration, sent attempt) {
	e.timeoutCount, e.countedFrom = 0, now
	if sent.isRepeated {
		return
	}
	e.samples = slices.DeleteFunc(e.samples, func(old sample) bool {
		return old.peer == sent.peer || (old.isAttracted && sent.isAttracted)
	})
	if len(e.samples) == maxSampleCount {
		e.samples = slices.Delete(e.samples, 0, 1)
	}
	e.samples = append(e.samples, sample{sent.peer, now - sent.sentAt, sent.isAttracted})
	e.value = min(max(e.value/2, timeoutFactor*e.computeMedian(), e.config.MinTimeout), e.config.MaxTimeout)
}

func (e *timeoutEstimator) computeMedian() (median time.Duration) {
	var totalWeight, lowerWeight chain.Weight
	for _, each := range e.samples {
		totalWeight += e.config.Weights[each.peer]
	}
	compareSamples := func(a, b sample) int { return cmp.Compare(a.responseTime, b.responseTime) }
	for _, each := range slices.SortedFunc(slices.Values(e.samples), compareSamples) {
		if 2*lowerWeight < totalWeight {
			median = each.responseTime
		}
		lowerWeight += e.config.Weights[each.peer]
	}
	return median
}
