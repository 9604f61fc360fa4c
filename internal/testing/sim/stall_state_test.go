package sim

import (
	"testing"
	"time"

	"github.com/bulrush-network/bulrush/internal/replica"
)

// Some of the stalls end just before the finality timeout.
func TestStateChangesOnceWhenAStallEnds(t *testing.T) {
	t.Parallel()
	for duration := 5 * time.Second; duration < 6*time.Second; duration += 20 * time.Millisecond {
		scenario := newLongEraScenario(4)
		scenario.Faults = []Fault{{Kind: FaultKill, Nodes: []int{2, 3}, Start: firstGrantTime + duration/3, Duration: duration}}
		scenario.script = func(r *run) {
			stallCount, lastState := 0, replica.StateVoting
			r.repeatUntil(func() bool {
				state := r.nodes[0].state
				if state != lastState && state == replica.StateNoQuorum {
					stallCount++
				}
				if lastState = state; r.now > firstGrantTime+11*time.Second && stallCount != 1 {
					t.Errorf("the node entered no_quorum %d times for a stall of %s, expected once", stallCount, duration)
				}
				return r.now > firstGrantTime+11*time.Second
			})
		}
		runChecked(t, scenario)
	}
}
