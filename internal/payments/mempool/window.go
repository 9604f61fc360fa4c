package mempool

import (
	"math"
	"slices"
	"time"
)

const (
	// minWindowDivisor sets the smallest window as a fraction of max_payload_bytes, up to maxMinWindowBytes.
	minWindowDivisor  = 32
	maxMinWindowBytes = 20 << 10
	// minWindowBytes holds a few of the largest entries.
	minWindowBytes = 1 << 10
	// initialWindowBytes is the payload size that needs no larger recent blocks, and that only timeouts reduce.
	initialWindowBytes = 160 << 10
	// windowGrowthDivisor sets the growth per block above the threshold.
	windowGrowthDivisor = 16

	// A full block should take targetBlockInterval, or baseIntervalFactor times as long as a small one if that is more.
	targetBlockInterval = 450 * time.Millisecond
	baseIntervalFactor  = 3
	// Up to maxAmortizingInterval, the factor is amortizingFactor, because the fixed time of a round
	// doubles under a backlog (journal/decisions/saturated-rounds.md).
	amortizingFactor      = 8
	maxAmortizingInterval = 750 * time.Millisecond
	// The rate is the median of rateSampleCount blocks, and the base interval that of up to baseSampleCount.
	// The offsets between the clocks of the proposers would lower a quartile.
	rateSampleCount = 5
	baseSampleCount = 16
	// minBaseSampleCount keeps one long interval from setting that median.
	minBaseSampleCount = 4
)

// payloadWindow limits the size of a payload (journal/decisions/overload-control.md). It is the least of:
//
//  1. what the network orders in the target interval, at the rate of the recent large blocks;
//  2. twice the largest recent block, because the leader timeout follows the duration of recent rounds;
//  3. a congestion window, which halves at repeated timeouts, doubles per executed block
//     up to a threshold, and grows slowly beyond that.
//
// The first two depend only on the executed blocks, so all validators agree on them.
type payloadWindow struct {
	maxBytes, congestionBytes, thresholdBytes int
	// timeoutCount is the number of leader timeouts since the last executed block.
	timeoutCount int
	// These describe the last executed blocks, oldest first. rates holds bytes per second, of the blocks above half of
	// initialWindowBytes. baseIntervals is of the non-empty blocks up to that size.
	payloadSizes  [historyBlocks]int
	rates         [rateSampleCount]float64
	baseIntervals [baseSampleCount]time.Duration
	// baseCount is the number of samples at the end of baseIntervals.
	baseCount int
	// timelyBytes is the first limit.
	timelyBytes int
}

func newPayloadWindow(maxBytes int) payloadWindow {
	window := payloadWindow{maxBytes: maxBytes, congestionBytes: maxBytes, thresholdBytes: maxBytes, timelyBytes: maxBytes}
	for index := range window.rates {
		window.rates[index] = math.Inf(1)
	}
	return window
}

func pushHistory[Value any](history []Value, value Value) {
	copy(history, history[1:])
	history[len(history)-1] = value
}

func (w *payloadWindow) getSize() int {
	return min(w.congestionBytes, max(initialWindowBytes, min(w.timelyBytes, 2*slices.Max(w.payloadSizes[:]))))
}

// recordTimeout ignores the first timeout: it is usually a silent leader, whose backlog needs the whole window.
func (w *payloadWindow) recordTimeout() {
	w.timeoutCount++
	if w.timeoutCount == 1 {
		return
	}
	size := w.getSize()
	if w.timeoutCount == 2 {
		w.thresholdBytes = size * 3 / 4
	}
	w.congestionBytes = max(size/2, min(w.maxBytes/minWindowDivisor, maxMinWindowBytes), minWindowBytes)
}

// recordBlock records an executed block. Its time is interval after its parent's, which is how long the parent took.
func (w *payloadWindow) recordBlock(payloadSize int, interval time.Duration) {
	parentSize := w.payloadSizes[historyBlocks-1]
	pushHistory(w.payloadSizes[:], payloadSize)
	if parentSize > initialWindowBytes/2 {
		pushHistory(w.rates[:], float64(parentSize)/interval.Seconds())
	}
	if parentSize > 0 && parentSize <= initialWindowBytes {
		// The payload's part of the interval is unknown. It counts as up to half.
		pushHistory(w.baseIntervals[:], interval-interval*time.Duration(parentSize)/(2*initialWindowBytes))
		w.baseCount = min(w.baseCount+1, baseSampleCount)
	}
	rates, baseIntervals := w.rates, w.baseIntervals
	slices.Sort(rates[:])
	slices.Sort(baseIntervals[:])
	sampleCount := max(w.baseCount, minBaseSampleCount)
	base := baseIntervals[baseSampleCount-sampleCount+sampleCount/2]
	target := max(targetBlockInterval, baseIntervalFactor*base, min(amortizingFactor*base, maxAmortizingInterval))
	w.timelyBytes = int(min(rates[rateSampleCount/2]*target.Seconds(), float64(w.maxBytes)))

	grown := max(min(2*w.congestionBytes, w.thresholdBytes), w.congestionBytes+w.congestionBytes/windowGrowthDivisor)
	w.congestionBytes, w.timeoutCount = min(grown, w.maxBytes), 0
}
