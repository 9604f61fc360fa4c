package sim

import (
	"testing"
	"time"

	"github.com/bulrush-network/bulrush/internal/replica"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

func TestIdleRoundDoesNotProlongAStall(t *testing.T) {
	testutil.RequireLongTests(t)
	t.Parallel()
	// The longest stall exceeds the finality timeout.
	for _, fault := range []Fault{
		{Kind: FaultKill, Duration: 25 * time.Second},
		{Kind: FaultPause, Duration: 25 * time.Second},
		{Kind: FaultKill, Duration: 150 * time.Second},
	} {
		fault.Nodes, fault.Start = []int{2, 3}, 13*time.Second
		for seed := range uint64(12) {
			healTime := fault.Start + fault.Duration
			scenario := NewScenario(seed, 4)
			scenario.Parameters.EraRounds, scenario.MinDuration, scenario.StopsAtHeal = 256, healTime+25*time.Second, true
			scenario.Timing.IdleRound, scenario.SubmitInterval = 5*time.Second, 0
			scenario.Faults = []Fault{fault}
			scenario.script = func(r *run) {
				r.requireStateDuring(t, 0, replica.StateNoQuorum, healTime-time.Second, healTime)
				for index := range r.nodes {
					r.requireStateDuring(t, index, replica.StateVoting, healTime+3*time.Second, scenario.MinDuration)
				}
			}
			runChecked(t, scenario)
		}
	}
}
