package sim

import (
	"testing"
	"time"
)

func TestFaultTakesEffectOnAHaltedOrExposedAttacker(t *testing.T) {
	t.Parallel()
	for seed, kind := range map[uint64]FaultKind{9001157: FaultDropOutbound, 11000132: "both_forms"} {
		if result := runChecked(t, GenerateAttackScenario(seed, 0)); result.FaultCounts[kind] == 0 {
			t.Errorf("seed %d: the fault counts are %v, expected %s among them", seed, result.FaultCounts, kind)
		}
	}
}

func TestFaultOfABlockedEquivocatorEndsUncounted(t *testing.T) {
	t.Parallel()
	scenario := NewScenario(1, 4)
	scenario.AddAttacker(0, Attack{Behaviors: []string{"twins"}, ForksPerRound: 2})
	for _, kind := range []FaultKind{FaultReset, FaultDelay} {
		scenario.Faults = append(scenario.Faults, Fault{Kind: kind, Nodes: []int{0}, Start: 8 * time.Second, Duration: time.Second, Period: 100 * time.Millisecond})
	}
	if counts := runChecked(t, scenario).FaultCounts; counts["twins"] == 0 || counts[FaultReset]+counts[FaultDelay] != 0 {
		t.Errorf("the fault counts are %v, expected only the attack", counts)
	}
}
