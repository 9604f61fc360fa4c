package sim

import (
	"math"
	"time"
)

const (
	// A lost segment of segmentBytes delays its connection by retransmissionTimeout.
	retransmissionTimeout = 200 * time.Millisecond
	segmentBytes          = 1460
)

// SlowLink is the testbed's fault slow_link. Its values apply to each direction of all connections of a node.
type SlowLink struct {
	Delay, Jitter              time.Duration
	LossPercent, MbitPerSecond float64
}

// scheduleMessage queues size bytes in the direction that is busy until freeAt, and returns their delay from now.
func (l *SlowLink) scheduleMessage(r *run, freeAt *time.Duration, size int) time.Duration {
	if l == nil {
		return 0
	}
	transmissionTime := time.Duration(float64(8*size) / l.MbitPerSecond * float64(time.Microsecond))
	*freeAt = max(*freeAt, r.now) + transmissionTime
	delay := *freeAt - r.now + l.Delay + r.drawDuration(l.Jitter)
	if r.random.Float64() >= math.Pow(1-l.LossPercent/100, float64(size/segmentBytes+1)) {
		delay += retransmissionTimeout
	}
	return delay
}
