package sim

import (
	"testing"
	"time"

	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

// The peer is always an era behind, so each of its units can cause an era notice.
func TestDominantValidatorDoesNotThrottleADistantPeerInShortEras(t *testing.T) {
	t.Parallel()
	generate := func(seed uint64) *Scenario {
		// Node 8 has 68% of the weight, and node 9 is 43 ms from it. The jitter is 40 ms.
		scenario := GenerateChanges(1676, 0)
		scenario.Seed, scenario.Changes, scenario.Faults, scenario.MinDuration = scenario.Seed+seed, nil, nil, 20*time.Second
		return scenario
	}
	RunSeeds(0, testutil.SelectCoverage[uint64](2, 4), 1, generate, func(result *Result) bool {
		if result.Violation != nil {
			t.Errorf("seed %d: %v", result.Scenario.Seed, result.Violation)
		}
		return true
	})
}
