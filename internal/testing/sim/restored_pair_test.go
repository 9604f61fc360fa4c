package sim

import (
	"fmt"
	"testing"

	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

// The generated scenario restores two homes from file copies. The seeds select its message schedules.
func TestKnownIssueHomesRestoredTogetherSignTwice(t *testing.T) {
	t.Parallel()
	testutil.ExpectFailure(t, "a validator that is restored with the only holder of its last unit signs twice", func() error {
		for seed := range uint64(80) {
			scenario := GenerateScenario(3, 5)
			scenario.Seed = seed
			if result := Run(scenario, Options{}); result.Violation != nil {
				return fmt.Errorf("seed %d: %s", seed, fmt.Sprint(result.Violation))
			}
		}
		return nil
	})
}
