package sim

import (
	"os"
	"testing"
	"time"
)

// The reconnections delay each process for longer than a pause, and so do the confirmations that follow one.
func TestLongChainResumesAfterAPartitionOnSharedCores(t *testing.T) {
	if os.Getenv("BULRUSH_LONG_TESTS") == "" {
		t.Skip("set BULRUSH_LONG_TESTS=1 to run it")
	}
	t.Parallel()
	const duration = 9 * time.Second
	if result := MeasureLatency(NewLatencyScenario("partition", 1, 300, duration), 3000, duration, Options{}); result.Violation != nil {
		t.Error(result.Violation)
	}
}
