package sim

import "testing"

func TestFaultTakesEffectOnAHaltedOrExposedAttacker(t *testing.T) {
	t.Parallel()
	for seed, kind := range map[uint64]FaultKind{9001157: FaultDropOutbound, 11000132: "both_forms"} {
		if result := runChecked(t, GenerateAttackScenario(seed, 0)); result.FaultCounts[kind] == 0 {
			t.Errorf("seed %d: the fault counts are %v, expected %s among them", seed, result.FaultCounts, kind)
		}
	}
}
