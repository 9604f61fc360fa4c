package catchup

import (
	"slices"
	"time"
)

const (
	minWindowBytes = 256 << 10
	maxWindowBytes = 4 << 20
	// minWindowSampleCount is the least number of responses between two changes of the window.
	minWindowSampleCount = 4
	// toleratedDelay is the queueing delay that the window allows, beside half of the base response time.
	toleratedDelay = 10 * time.Millisecond
)

// creditWindow limits the bytes in transit to this node. After each full window of responses it
// doubles, unless they took longer than before, which they do once the link, the peers or this
// node's processor have no spare capacity. Then it halves (journal/catch-up-subscription.md).
type creditWindow struct {
	bytes int
	// baseResponseTime is the lowest median since the window was last at its minimum.
	baseResponseTime time.Duration
	// lastResponseTime is the median before the last change.
	lastResponseTime time.Duration
	// fullResponseTime is the last median of a window that was full, or 0.
	fullResponseTime time.Duration
	// isLinkCongested is set if the last poll waited in a queue, which a larger window would only lengthen.
	isLinkCongested bool

	// The fields below describe the requests that were sent since measuredFrom.
	measuredFrom  time.Duration
	responseTimes []time.Duration
	receivedBytes int
	wasFull       bool
}

// recordResponse takes a response of size bytes. requestedBytes were in transit when it arrived.
func (w *creditWindow) recordResponse(now, sentAt time.Duration, size, requestedBytes int) {
	if sentAt < w.measuredFrom {
		return
	}
	w.responseTimes = append(w.responseTimes, now-sentAt)
	w.receivedBytes += size
	w.wasFull = w.wasFull || requestedBytes >= w.bytes
	if len(w.responseTimes) < minWindowSampleCount || w.receivedBytes < w.bytes {
		return
	}
	// A minority of slow peers cannot raise the median.
	slices.Sort(w.responseTimes)
	median := w.responseTimes[len(w.responseTimes)/2]
	if w.bytes == minWindowBytes || median < w.baseResponseTime {
		w.baseResponseTime = median
	}
	// The base may have been measured behind other traffic. A median that falls with the window shows a queue too.
	isDraining := w.bytes > minWindowBytes && median+toleratedDelay < w.lastResponseTime*6/10
	w.lastResponseTime = median
	if w.wasFull {
		w.fullResponseTime = median
	}
	if isDraining || median > w.baseResponseTime*3/2+toleratedDelay {
		w.bytes /= 2
	} else if w.wasFull && !w.isLinkCongested {
		w.bytes = min(2*w.bytes, maxWindowBytes)
	}
	w.measuredFrom, w.responseTimes, w.receivedBytes, w.wasFull = now, w.responseTimes[:0], 0, false
}
