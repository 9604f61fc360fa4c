package sim

import (
	"testing"
	"time"

	"github.com/bulrush-network/bulrush/internal/consensus/wire"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

// The attackers relay until the measurement begins, so no leader avoids them at first.
func TestLargeProposalsHaveLittleRedundancyAndOutlastWithholdingRelays(t *testing.T) {
	testutil.RequireLongTests(t)
	t.Parallel()
	const validatorCount, rate, duration, maxExpansion = 90, 20000, 3 * time.Second, 1.5
	scenario := NewLatencyScenario("slow-leaders", 1, validatorCount, duration)
	scenario.ReplaceBehaviors([]string{"withhold_relay"})
	result := MeasureLatency(scenario, rate, duration, Options{})
	if result.Violation != nil {
		t.Fatal(result.Violation)
	}
	submittedBytes := (validatorCount - 1) * rate * transferBytes * (measurementStart + duration - loadStart).Seconds()
	expansion := float64(result.Traffic[wire.KindShard].ByteCount) / submittedBytes
	if expansion > maxExpansion {
		t.Errorf("the shards have %.2f times the bytes of the entries, expected at most %.2f", expansion, maxExpansion)
	}
	// A validator that misses a proposal fetches about one unit per validator.
	if result.RequestedShardCount < 100 || result.FetchedUnitCount > 20*validatorCount {
		t.Errorf("%d requested shards and %d fetched units, expected at least 100 and at most %d",
			result.RequestedShardCount, result.FetchedUnitCount, 20*validatorCount)
	}
}
