package sim

import (
	"testing"
	"time"
)

// On a saturated chain, a validator that checked the signatures of its backlog would gain little on it.
func TestOnlyAValidatorThatIsBehindOmitsTheSignaturesOfCertifiedBlocks(t *testing.T) {
	t.Parallel()
	const missedBlockCount = 100
	scenario := NewScenario(1, 4)
	scenario.Parameters.EraRounds, scenario.EraChanges, scenario.MinDuration = 256, 0, 20*time.Second
	scenario.SubmitInterval, scenario.MaxJobDelay = 10*time.Millisecond, 20*time.Millisecond
	scenario.Faults = []Fault{{Kind: FaultPartition, Nodes: []int{3}, Start: 4 * time.Second, Duration: missedBlockCount * scenario.Timing.MinRound}}
	var returnedCount, liveCount int
	scenario.script = func(r *run) {
		r.runAt(scenario.MinDuration-time.Millisecond, func() {
			returnedCount, liveCount = r.nodes[3].application.TrustedCount, r.nodes[0].application.TrustedCount
		})
	}
	result := runChecked(t, scenario)
	requireFault(t, result, FaultPartition)
	if catchUpCount := result.Nodes[3].Status.Counters.CatchUps; catchUpCount != 0 || returnedCount < missedBlockCount/2 || liveCount != 0 {
		t.Errorf("%d catch-ups, and %d and %d blocks without signature checks at the returned and a live validator, expected 0, at least %d and 0",
			catchUpCount, returnedCount, liveCount, missedBlockCount/2)
	}
}
