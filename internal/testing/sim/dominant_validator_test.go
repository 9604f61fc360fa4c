package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

func TestKnownIssueDominantValidatorThrottlesADistantPeerInShortEras(t *testing.T) {
	t.Parallel()
	generate := func(seed uint64) *Scenario {
		// Node 8 has 68% of the weight, and node 9 is 43 ms from it. The jitter is 40 ms.
		scenario := GenerateChanges(1676, 0)
		scenario.Seed, scenario.Changes, scenario.Faults, scenario.MinDuration = scenario.Seed+seed, nil, nil, 20*time.Second
		return scenario
	}
	testutil.ExpectFailure(t, "a validator that is a quorum alone exhausts the work budget of an honest peer", func() (err error) {
		RunSeeds(0, 4, 1, generate, func(result *Result) bool {
			if result.Violation != nil {
				err = fmt.Errorf("seed %d: %w", result.Scenario.Seed, result.Violation)
			}
			return err == nil
		})
		return err
	})
}
