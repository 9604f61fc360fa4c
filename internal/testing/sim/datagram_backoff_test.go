package sim

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

// 45 of 64 validators run, which is two more than a quorum.
func TestSustainedDatagramLossCostsFewRounds(t *testing.T) {
	testutil.RequireLongTests(t)
	t.Parallel()
	const duration, lossPercent, minRoundPercent = 30 * time.Second, 10, 78
	lostCount := 0
	countRounds := func(percent int) int {
		builder := newScenarioBuilder(1, 64, duration)
		builder.assignSites([][]int{{}, {24}, {24, 24}})
		builder.addFault(FaultPause, 90, -measurementStart/2, time.Hour)
		random := rand.New(rand.NewPCG(1, 1))
		builder.script = func(r *run) {
			r.dropsDatagram = func(*node, *node) bool {
				if r.now < measurementStart || random.IntN(100) >= percent {
					return false
				}
				lostCount++
				return true
			}
		}
		result := MeasureLatency(builder.Scenario, 500, duration, Options{})
		if result.Violation != nil {
			t.Fatal(result.Violation)
		}
		return len(result.RoundStarts)
	}
	lossFreeCount, lossyCount := countRounds(0), countRounds(lossPercent)
	t.Logf("%d rounds with %d lost datagrams, and %d without loss", lossyCount, lostCount, lossFreeCount)
	if lostCount < 100 || 100*lossyCount < minRoundPercent*lossFreeCount {
		t.Errorf("expected at least 100 lost datagrams and %d%% of the rounds without loss", minRoundPercent)
	}
}
