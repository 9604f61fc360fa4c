package sim

import (
	"testing"
	"time"
)

// In a stall, each timeout repeats a validator's units to 16 collectors, which here exceeds its uplink.
func TestRepeatedUnitsDoNotAccumulateOnANarrowUplink(t *testing.T) {
	t.Parallel()
	const validatorCount, bandwidth, maxBacklog = 20, 6 << 10, 3 * time.Second
	const stallStart, stallDuration = time.Second, 20 * time.Second
	scenario := newDefaultTimingScenario(1, validatorCount)
	scenario.Faults = []Fault{{Kind: FaultPause, Nodes: []int{10, 11, 12, 13, 14, 15, 16, 17}, Start: stallStart, Duration: stallDuration}}
	scenario.StopsAtHeal = true
	var backlog time.Duration
	var attempt int
	scenario.script = func(r *run) {
		subject := r.nodes[0]
		r.runAt(stallStart, func() { subject.spec.Bandwidth = bandwidth })
		r.runAt(stallStart+stallDuration-time.Second, func() {
			backlog, attempt = subject.uplinkFreeAt[0]-r.now, subject.replica.GetCore().GetStatus().Attempt
		})
	}
	runChecked(t, scenario)
	if attempt < 20 || backlog > maxBacklog {
		t.Errorf("the uplink has a backlog of %s in attempt %d, expected at most %s in attempt 20 or later", backlog, attempt, maxBacklog)
	}
}
