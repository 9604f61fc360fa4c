package sim

import (
	"testing"
	"time"
)

func TestLeaderThatDelaysItsSuccessorIsDemoted(t *testing.T) {
	t.Parallel()
	const duration = 20 * time.Second
	for _, behavior := range []FaultKind{"framing_leader", "staggered_leader"} {
		scenario := newSlowRoundScenario("slow-leaders", duration)
		scenario.ReplaceBehaviors([]string{string(behavior)})
		result := measureChecked(t, scenario, duration)
		if result.FaultCounts[behavior] == 0 || result.MaxDemotedHostile != 2 || result.MaxDemotedHonest > 1 {
			t.Errorf("attacks %v got %d honest and %d hostile leaders demoted, expected at most 1 and 2",
				result.FaultCounts, result.MaxDemotedHonest, result.MaxDemotedHostile)
		}
	}
}
