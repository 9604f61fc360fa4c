package sim

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

// 45 of 64 validators run, which is two more than a quorum.
func TestSustainedDatagramLossCostsFewRounds(t *testing.T) {
	testutil.RequireLongTests(t)
	t.Parallel()
	const lossPercent, minRoundPercent = 10, 78
	lossFreeCount, _ := countRoundsWithDatagramLoss(t, 0)
	lossyCount, lostCount := countRoundsWithDatagramLoss(t, lossPercent)
	t.Logf("%d rounds with %d lost datagrams, and %d without loss", lossyCount, lostCount, lossFreeCount)
	if lostCount < 100 || 100*lossyCount < minRoundPercent*lossFreeCount {
		t.Errorf("expected at least 100 lost datagrams and %d%% of the rounds without loss", minRoundPercent)
	}
}

// The network is that of TestSustainedDatagramLossCostsFewRounds. Over TCP, it has as many rounds as without loss.
func TestKnownIssueSustainedDatagramLossLowersTheBlockRate(t *testing.T) {
	testutil.RequireLongTests(t)
	t.Parallel()
	const lossPercent, minRoundPercent = 10, 95
	lossFreeCount, _ := countRoundsWithDatagramLoss(t, 0)
	lossyCount, lostCount := countRoundsWithDatagramLoss(t, lossPercent)
	if lostCount == 0 {
		t.Fatal("no datagram was lost")
	}
	testutil.ExpectFailure(t, "near a bare quorum, trials of datagrams cause timeouts during a sustained loss", func() error {
		if 100*lossyCount < minRoundPercent*lossFreeCount {
			return fmt.Errorf("%d rounds with %d lost datagrams, expected %d%% of the %d without loss", lossyCount, lostCount, minRoundPercent, lossFreeCount)
		}
		return nil
	})
}

// countRoundsWithDatagramLoss runs 45 of 64 validators for 30 s, and drops lossPercent of their datagrams.
func countRoundsWithDatagramLoss(t *testing.T, lossPercent int) (roundCount, lostCount int) {
	t.Helper()
	const duration = 30 * time.Second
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
	result := MeasureLatency(builder.Scenario, 500, duration, Options{})
	if result.Violation != nil {
		t.Fatal(result.Violation)
	}
	return len(result.RoundStarts), lostCount
}
