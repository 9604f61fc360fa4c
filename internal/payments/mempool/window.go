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
)

// payloadWindow is the payload size that the network is expected to order within the
// leader timeout. Like a TCP congestion window it halves at repeated timeouts, doubles
// per executed block up to a threshold, and grows slowly beyond that.
type payloadWindow struct {
	maxBytes, congestionBytes, thresholdBytes int
	// timeoutCount is the number of leader timeouts since the last executed block.
	timeoutCount int
}

func newPayloadWindow(maxBytes int) payloadWindow {
	return payloadWindow{maxBytes: maxBytes, congestionBytes: maxBytes, thresholdBytes: maxBytes}
}

// getSize returns the window after blocks of recentBytes. It is at most twice
// that size, because the leader timeout follows the duration of recent rounds.
func (w *payloadWindow) getSize(recentBytes int) int {
	return min(w.congestionBytes, max(initialWindowBytes, 2*recentBytes))
}

// recordTimeout records a timeout at a window of sizeBytes. The first one has no effect:
// it is usually a silent leader, whose backlog needs the whole window.
func (w *payloadWindow) recordTimeout(sizeBytes int) {
	w.timeoutCount++
	if w.timeoutCount == 1 {
		return
	}
	if w.timeoutCount == 2 {
		w.thresholdBytes = sizeBytes * 3 / 4
	}
	w.congestionBytes = max(w.congestionBytes/2, w.maxBytes/minWindowDivisor, minWindowBytes)
}

func (w *payloadWindow) recordBlock() {
	grown := max(min(2*w.congestionBytes, w.thresholdBytes), w.congestionBytes+w.congestionBytes/windowGrowthDivisor)
	w.congestionBytes, w.timeoutCount = min(grown, w.maxBytes), 0
}
