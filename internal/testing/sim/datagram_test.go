package sim

import (
	"testing"
	"time"
)

// The transport needs about 30 s to notice that datagrams no longer arrive.
func TestLostDatagramsLeaveShortGaps(t *testing.T) {
	t.Parallel()
	const maxGap = 2 * time.Second
	for name, isLost := range map[string]func(count int, sender, receiver *node) bool{
		"all":                     func(int, *node, *node) bool { return true },
		"all after the first 600": func(count int, _, _ *node) bool { return count > 600 },
		"one in seven":            func(count int, _, _ *node) bool { return count%7 == 0 },
		"those of half":           func(_ int, sender, _ *node) bool { return sender.id%2 == 0 },
		"those to eight of all":   func(_ int, _, receiver *node) bool { return receiver.id < 8 },
	} {
		scenario := NewScenario(1, 64)
		scenario.MinDuration, scenario.StopsAtHeal = 3*time.Second, true
		count, lostCount := 0, 0
		scenario.script = func(r *run) {
			r.dropsDatagram = func(sender, receiver *node) bool {
				if count++; !isLost(count, sender, receiver) {
					return false
				}
				lostCount++
				return true
			}
		}
		result := runChecked(t, scenario)
		t.Logf("%s: lost %d of %d datagrams, height %d, longest gap %s", name, lostCount, count, result.Height, result.LongestGap)
		if lostCount < 100 || result.LongestGap > maxGap {
			t.Errorf("%s: the longest gap is %s with %d lost datagrams, expected at most %s with at least 100", name, result.LongestGap, lostCount, maxGap)
		}
	}
}
