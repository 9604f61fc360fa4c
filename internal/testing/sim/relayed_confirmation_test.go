package sim

import (
	"testing"
	"time"

	"github.com/bulrush-network/bulrush/internal/replica"
)

// Validators 1 to 6 are connected only to validator 0, which has less than a third of the weight.
func TestChainResumesAfterAllValidatorsBehindOneRelayPauseOrRestart(t *testing.T) {
	t.Parallel()
	const validatorCount, faultTime, end = 7, 10 * time.Second, 60 * time.Second
	for _, kind := range []FaultKind{FaultPause, FaultKill} {
		scenario := NewScenario(1, validatorCount)
		scenario.Parameters.EraRounds, scenario.StopsAtHeal = 256, true
		scenario.Faults = []Fault{{Kind: kind, Nodes: listIndexes(0, validatorCount), Start: faultTime, Duration: 5 * time.Second}}
		for index := 1; index < validatorCount; index++ {
			scenario.Faults = append(scenario.Faults,
				Fault{Kind: FaultPartition, Nodes: []int{index}, Bridges: []int{0}, Start: time.Second, Duration: end})
		}
		scenario.script = func(r *run) {
			r.runAt(end, func() {
				if r.lastFinalityTime < end/2 {
					t.Errorf("%s: the last block became final at %s, expected after %s", kind, r.lastFinalityTime, end/2)
				}
			})
		}
		result := runChecked(t, scenario)
		if requireFault(t, result, kind); kind == FaultKill && result.Traffic[replica.KindRelayedMessage].MessageCount == 0 {
			t.Errorf("%s: no message took a relay", kind)
		}
	}
}

// In a line of ten, no validator reaches a quorum through one relay.
func TestChainResumesAfterAllValidatorsOfALinePause(t *testing.T) {
	t.Parallel()
	const validatorCount, faultTime, end = 10, 20 * time.Second, 80 * time.Second
	scenario := NewScenario(1, validatorCount)
	scenario.Parameters.EraRounds, scenario.StopsAtHeal = 256, true
	scenario.Faults = []Fault{{Kind: FaultPause, Nodes: listIndexes(0, validatorCount), Start: faultTime, Duration: 4 * time.Second}}
	for index := 1; index < validatorCount-1; index++ {
		scenario.Faults = append(scenario.Faults,
			Fault{Kind: FaultPartition, Nodes: listIndexes(0, index), Bridges: []int{index}, Start: time.Second, Duration: end})
	}
	scenario.script = func(r *run) {
		r.runAt(end, func() {
			if r.lastFinalityTime < end/2 {
				t.Errorf("the last block became final at %s, expected after %s", r.lastFinalityTime, end/2)
			}
		})
	}
	requireFault(t, runChecked(t, scenario), FaultPause)
}
