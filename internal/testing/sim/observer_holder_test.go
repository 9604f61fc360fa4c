package sim

import "testing"

// In each run, observers reconnect to standbys that lack the blocks that they need.
func TestObserverMovesFromAStandbyToTheHolder(t *testing.T) {
	t.Parallel()
	for _, scenario := range []*Scenario{GenerateStandbys(4020311, 0), GenerateChangesWithHomes(5011034, 0)} {
		runChecked(t, scenario)
	}
}

func TestDelayOfABannedAttackerEndsBesideObserversWithUpstreams(t *testing.T) {
	t.Parallel()
	if counts := runChecked(t, GenerateChangesWithHomes(5030239, 0)).FaultCounts; counts["twins"] == 0 || counts[FaultDelay] != 0 {
		t.Errorf("the fault counts are %v, expected the attack and no delay", counts)
	}
}
