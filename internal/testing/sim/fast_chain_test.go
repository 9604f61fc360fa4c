package sim

import (
	"testing"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

// A validator that has missed a few rounds fetches every payload until it is current, so its peers must serve those faster than the chain grows.
func TestPausedValidatorReturnsToAFastChain(t *testing.T) {
	testutil.RequireLongTests(t)
	t.Parallel()
	const transferRate, pausedIndex, maxLag = 120_000, 3, 4
	const pauseDuration, returnTimeout, duration = 2 * time.Second, 3 * time.Second, 8 * time.Second
	scenario := NewLatencyScenario("steady", 1, 4, duration)
	scenario.Costs, scenario.Parameters.SnapshotInterval = Costs{}, chain.GetDefaultParameters().SnapshotInterval
	for index := range scenario.Nodes {
		scenario.Nodes[index].DiskCap, scenario.Nodes[index].Bandwidth = 1<<32, 1<<30
	}
	scenario.Faults = []Fault{{Kind: FaultPause, Nodes: []int{pausedIndex}, Start: measurementStart, Duration: pauseDuration}}
	var initialLag, laterLag int
	scenario.script = func(r *run) {
		getLag := func() int {
			return int(r.nodes[0].store.GetLastCommit().Height) - int(r.nodes[pausedIndex].store.GetLastCommit().Height)
		}
		r.runAt(measurementStart+pauseDuration-time.Millisecond, func() { initialLag = getLag() })
		for offset := pauseDuration + returnTimeout; offset < duration; offset += 100 * time.Millisecond {
			r.runAt(measurementStart+offset, func() { laterLag = max(laterLag, getLag()) })
		}
	}
	if result := MeasureLatency(scenario, transferRate, duration, Options{}); result.Violation != nil {
		t.Fatal(result.Violation)
	}
	if initialLag < 10*maxLag || laterLag > maxLag {
		t.Errorf("the validator lacked %d blocks after its pause, and up to %d from %s later, expected at least %d and at most %d",
			initialLag, laterLag, returnTimeout, 10*maxLag, maxLag)
	}
}
