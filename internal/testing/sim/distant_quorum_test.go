package sim

import (
	"testing"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/consensus"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

// Three near validators have rounds of 25 ms. When one stops, the quorum needs a round trip of 0.8 s.
func TestTimeoutGrowsWhenTheQuorumSuddenlyNeedsADistantValidator(t *testing.T) {
	testutil.RequireLongTests(t)
	t.Parallel()
	const roundTrip, faultDuration = 800 * time.Millisecond, 45 * time.Second
	// The timeout adapts within 6 rounds, and a bare quorum needs up to 9 for a certificate.
	const maxGap = 15 * roundTrip
	for seed := range uint64(16) {
		scenario, faultTime := NewScenario(seed, 4), 8*time.Second+time.Duration(seed)*411*time.Millisecond
		scenario.Parameters, scenario.Timing = chain.GetDefaultParameters(), consensus.GetDefaultTiming()
		scenario.Nodes[3].Latency, scenario.SubmitInterval, scenario.StopsAtHeal = roundTrip/2, 50*time.Millisecond, true
		scenario.Faults = []Fault{{Kind: FaultKill, Nodes: []int{0}, Start: faultTime, Duration: faultDuration}}
		var lastGap time.Duration
		scenario.script = func(r *run) {
			r.runAt(faultTime, func() {
				if estimate := r.nodes[1].getStatus().RoundEstimate; estimate > roundTrip/10 {
					t.Errorf("seed %d: the estimate is %s before the fault, expected at most %s", seed, estimate, roundTrip/10)
				}
			})
			r.runAt(faultTime+faultDuration, func() { lastGap = r.now - r.lastFinalityTime })
		}
		result := runChecked(t, scenario)
		requireFault(t, result, FaultKill)
		if gap := max(result.LongestGap, lastGap); gap > maxGap {
			t.Errorf("seed %d: no block was final for %s, expected at most %s", seed, gap, maxGap)
		}
	}
}
