package sim

import (
	"testing"
	"time"

	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

// The reconnections delay each process for longer than a pause, and so do the confirmations that follow one.
func TestLongChainResumesAfterAPartitionOnSharedCores(t *testing.T) {
	testutil.RequireLongTests(t)
	t.Parallel()
	const duration = 9 * time.Second
	if result := MeasureLatency(NewLatencyScenario("partition", 1, 300, duration), 3000, duration, Options{}); result.Violation != nil {
		t.Error(result.Violation)
	}
}
