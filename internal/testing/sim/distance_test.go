package sim

import (
	"slices"
	"testing"
	"time"
)

// With shards above TCP's initial window, these rounds take over 600 ms.
func TestDistantRoundsDoNotWaitForSlowStart(t *testing.T) {
	t.Parallel()
	const duration, maxRound = 4 * time.Second, 300 * time.Millisecond
	starts := measureChecked(t, NewLatencyScenario("worldwide-mtu-1500", 1, 48, duration), duration).RoundStarts
	var durations []time.Duration
	for index, start := range starts[1:] {
		durations = append(durations, start-starts[index])
	}
	slices.Sort(durations)
	if median := durations[len(durations)/2]; median > maxRound {
		t.Errorf("the median round takes %s, expected at most %s", median, maxRound)
	}
}
