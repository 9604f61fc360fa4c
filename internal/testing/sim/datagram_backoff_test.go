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
	const transferRate, duration, lossPercent, minRoundPercent = 500, 30 * time.Second, 10, 95
	lossFreeCount, _ := countRoundsWithDatagramLoss(t, transferRate, duration, 0)
	lossyCount, lostCount := countRoundsWithDatagramLoss(t, transferRate, duration, lossPercent)
	t.Logf("%d rounds with %d lost datagrams, and %d without loss", lossyCount, lostCount, lossFreeCount)
	if lostCount < 10 || 100*lossyCount < minRoundPercent*lossFreeCount {
		t.Errorf("expected at least 10 lost datagrams and %d%% of the rounds without loss", minRoundPercent)
	}
}

// The network is that of TestSustainedDatagramLossCostsFewRounds. Over TCP it has 194 rounds, and 86 if it ignores the loss rate.
func TestMeasuredDatagramLossMovesALoadToTCP(t *testing.T) {
	testutil.RequireLongTests(t)
	t.Parallel()
	const transferRate, duration, lossPercent, minRoundCount = 14000, 20 * time.Second, 10, 140
	if roundCount, lostCount := countRoundsWithDatagramLoss(t, transferRate, duration, lossPercent); lostCount < 100 || roundCount < minRoundCount {
		t.Errorf("%d rounds with %d lost datagrams, expected at least %d with at least 100", roundCount, lostCount, minRoundCount)
	}
}

// countRoundsWithDatagramLoss runs 45 of 64 validators for duration, and drops lossPercent of their datagrams.
func countRoundsWithDatagramLoss(t *testing.T, transferRate int, duration time.Duration, lossPercent int) (roundCount, lostCount int) {
	t.Helper()
	builder := newScenarioBuilder(1, 64, duration)
	builder.assignSites([][]int{{}, {24}, {24, 24}})
	builder.addFault(FaultPause, 90, -measurementStart/2, time.Hour)
	random := rand.New(rand.NewPCG(1, 1))
	builder.script = func(r *run) {
		r.dropsDatagram = func(*node, *node) bool {
			if r.now < measurementStart || random.IntN(100) >= lossPercent {
				return false
			}
			lostCount++
			return true
		}
	}
	result := MeasureLatency(builder.Scenario, transferRate, duration, Options{})
	if result.Violation != nil {
		t.Fatal(result.Violation)
	}
	return len(result.RoundStarts), lostCount
}
