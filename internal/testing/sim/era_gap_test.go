package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

// Under a backlog, a period of 10 s with an era change then finalizes under 80% of the capacity.
func TestKnownIssueEraChangeHasRoundsWithoutABlock(t *testing.T) {
	t.Parallel()
	const validatorCount, transferRate, duration = 8, 3000, 2 * time.Second
	builder := newScenarioBuilder(1, validatorCount, duration)
	builder.Parameters.EraRounds = 16
	result := MeasureLatency(builder.Scenario, transferRate, duration, Options{})
	if result.Violation != nil || result.Era < 2 {
		t.Fatalf("violation %v in era %d, expected none and at least 2 era changes", result.Violation, result.Era)
	}
	testutil.ExpectFailure(t, "the rounds that close an era order no transfers", func() error {
		if emptyCount := result.RoundCount - int(result.Height); emptyCount >= 2*int(result.Era) {
			return fmt.Errorf("%d of %d rounds have no block, in %d era changes", emptyCount, result.RoundCount, result.Era)
		}
		return nil
	})
}
