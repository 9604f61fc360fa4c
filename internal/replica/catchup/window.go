package catchup

import (
	"slices"
	"time"
)

const (
	minWindowBytes = 256 << 10
	maxWindowBytes = 4 << 20
	// minWindowBlocks are in transit whatever their size. A saturated validator responds about once per
	// block interval, and the variance of that shrinks the window, so fewer would not keep up with the chain.
	minWindowBlocks = 6
	// minWindowSampleCount is the least number of responses between two changes of the window.
	minWindowSampleCount = 4
	// toleratedDelay is the queueing delay that the window allows, beside half of the base response time.
	toleratedDelay = 10 * time.Millisecond
)

// creditWindow limits the bytes in transit to this node. After each full window of responses it
// doubles, unless they took longer than before, which they do once the link, the peers or this
// node's processor have no spare capacity. Then it halves (journal/decisions/catch-up-subscription.md).
type creditWindow struct {
	bytes int
	// baseResponseTime is the lowest median since the window was last at its minimum.
	baseResponseTime time.Duration
	// lastResponseTime is the median before the last change.
	lastResponseTime time.Duration
	// fullResponseTime is the last median of a window that was full, or 0.
	fullResponseTime time.Duration
	// peakRate is the highest rate of any window in bytes per second, and so a lower bound on the link's.
	peakRate float64
	// isLinkCongested is set if the last poll waited in a queue, which a larger window would only lengthen.
	isLinkCongested bool
	// isDraining is set if the last median fell with the window.
	isDraining bool

	// The fields below describe the requests that were sent since measuredFrom.
	measuredFrom  time.Duration
	responseTimes []time.Duration
	// chargedBytes counts at least minRequestBytes for each response.
	receivedBytes, chargedBytes int
	wasFull                     bool
}

// recordResponse takes a response of size bytes. requestedBytes were in transit when it arrived.
func (w *creditWindow) recordResponse(now, sentAt time.Duration, size, requestedBytes int) {
	if sentAt < w.measuredFrom {
		return
	}
	w.responseTimes = append(w.responseTimes, now-sentAt)
	w.receivedBytes, w.chargedBytes = w.receivedBytes+size, w.chargedBytes+max(size, minRequestBytes)
	w.wasFull = w.wasFull || requestedBytes >= w.bytes
	if len(w.responseTimes) < minWindowSampleCount || w.chargedBytes < w.bytes {
		return
	}
	w.peakRate = max(w.peakRate, float64(w.receivedBytes)/max(now-w.measuredFrom, time.Millisecond).Seconds())
	// A minority of slow peers cannot raise the median.
	slices.Sort(w.responseTimes)
	median := w.responseTimes[len(w.responseTimes)/2]
	if w.bytes == minWindowBytes || median < w.baseResponseTime {
		w.baseResponseTime = median
	}
	// The base may have been measured behind other traffic. A median that falls with the window shows a queue too.
	// The window then shrinks by only a quarter, because the last such step takes it below the link's capacity.
	drainedPercent := time.Duration(60)
	if w.isDraining {
		drainedPercent = 85
	}
	w.isDraining = w.bytes > minWindowBytes && median+toleratedDelay < w.lastResponseTime*drainedPercent/100
	w.lastResponseTime = median
	if w.wasFull {
		w.fullResponseTime = median
	}
	switch {
	case median > w.baseResponseTime*3/2+toleratedDelay:
		w.bytes = max(w.bytes/2, minWindowBytes)
	case w.isDraining:
		w.bytes = max(w.bytes*3/4, minWindowBytes)
	case w.wasFull && !w.isLinkCongested:
		w.bytes = min(2*w.bytes, maxWindowBytes)
	}
	w.measuredFrom, w.responseTimes, w.wasFull = now, w.responseTimes[:0], false
	w.receivedBytes, w.chargedBytes = 0, 0
}
