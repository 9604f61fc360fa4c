package mempool

const (
	// minWindowDivisor sets the smallest window as a fraction of max_payload_bytes.
	minWindowDivisor = 32
	// minWindowBytes holds a few of the largest entries.
	minWindowBytes = 1 << 10
	// initialWindowBytes is the payload size that needs no larger recent blocks.
	initialWindowBytes = 160 << 10
	// windowGrowthDivisor sets the growth per block above the threshold.
	windowGrowthDivisor = 16
	// isolationBlocks is the number of executed blocks after which a timeout is isolated.
	isolationBlocks = 4
)

// payloadWindow is the payload size that the network is expected to order within the
// leader timeout. Like a TCP congestion window it shrinks at repeated timeouts, doubles
// per executed block up to a threshold, and grows slowly beyond that.
type payloadWindow struct {
	maxBytes, congestionBytes, thresholdBytes int
	blocksSinceTimeout                        int
	// reductionCount is the number of reductions since the last executed block.
	reductionCount int
}

func newPayloadWindow(maxBytes int) payloadWindow {
	return payloadWindow{maxBytes: maxBytes, congestionBytes: maxBytes, thresholdBytes: maxBytes, blocksSinceTimeout: isolationBlocks}
}

// getSize returns the window after blocks of recentBytes. It is at most twice
// that size, because the leader timeout follows the duration of recent rounds.
func (w *payloadWindow) getSize(recentBytes int) int {
	return min(w.congestionBytes, max(initialWindowBytes, 2*recentBytes))
}

// recordTimeout records a timeout at a window of sizeBytes. An isolated timeout has no
// effect: it is usually a silent leader, whose backlog needs the whole window. Any other
// removes a quarter, or a half if no block was executed since the previous reduction.
func (w *payloadWindow) recordTimeout(sizeBytes int) {
	isIsolated := w.blocksSinceTimeout >= isolationBlocks
	w.blocksSinceTimeout = 0
	if isIsolated {
		return
	}
	reduced := w.congestionBytes / 2
	if w.reductionCount++; w.reductionCount == 1 {
		reduced, w.thresholdBytes = w.congestionBytes*3/4, sizeBytes*3/4
	}
	w.congestionBytes = max(reduced, w.maxBytes/minWindowDivisor, minWindowBytes)
}

func (w *payloadWindow) recordBlock() {
	grown := max(min(2*w.congestionBytes, w.thresholdBytes), w.congestionBytes+w.congestionBytes/windowGrowthDivisor)
	w.congestionBytes, w.reductionCount = min(grown, w.maxBytes), 0
	w.blocksSinceTimeout++
}
