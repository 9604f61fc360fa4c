package mesh

import (
	"testing"
	"time"
)

// Each tenth reader passes a time that is 5 ms old, as one does that was descheduled after its frame header.
func TestSharedLimiterKeepsItsRateWithOutdatedTimes(t *testing.T) {
	t.Parallel()
	const frameSize, stepCount, step = 1 << 10, 100_000, 100 * time.Microsecond
	const maxBytes = byteBurst + reserveByteRate*int(stepCount*step/time.Second)
	takers := map[string]func(*sharedLimiter, time.Time) bool{
		"tryTake": func(limiter *sharedLimiter, now time.Time) bool { return limiter.tryTake(now, frameSize) },
		"reserveTokens": func(limiter *sharedLimiter, now time.Time) bool {
			return limiter.reserveTokens(now, frameSize) <= 5*time.Millisecond
		},
	}
	for name, takeFrame := range takers {
		limiter, start, admittedBytes := newSharedLimiter(reserveByteRate, byteBurst), time.Unix(1, 0), 0
		for index := range stepCount {
			now := start.Add(time.Duration(index) * step)
			if index%10 == 0 {
				now = now.Add(-5 * time.Millisecond)
			}
			if takeFrame(limiter, now) {
				admittedBytes += frameSize
			}
		}
		if admittedBytes > maxBytes || admittedBytes < byteBurst {
			t.Errorf("%s admitted %d bytes, expected %d to %d", name, admittedBytes, byteBurst, maxBytes)
		}
	}
}
