package sim

import (
	"os"
	"testing"

	"github.com/bulrush-network/bulrush/internal/consensus/wire"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

// The cores need several seconds for the start-up messages, and no message is lost.
func TestBusyStartRepeatsFewRequests(t *testing.T) {
	t.Parallel()
	const validatorCount = 60
	scenario := newDefaultTimingScenario(1, validatorCount)
	scenario.Costs = GetTestbedCosts()
	scenario.Costs.SentPacket *= 5
	scenario.Costs.ReceivedPacket *= 5
	result := runChecked(t, scenario)
	count := result.Traffic[wire.KindStartupQuery].MessageCount + result.Traffic[wire.KindLeaseRequest].MessageCount
	if maxCount := uint64(2*validatorCount*(validatorCount-1)) * 11 / 10; count > maxCount {
		t.Errorf("%d queries and lease requests, expected at most %d", count, maxCount)
	}
}

// 50 of 300 validators send each node 20 small requests a second, and five honest validators share a core.
func TestLongKnownIssuePacketFloodDelaysTheResumption(t *testing.T) {
	if os.Getenv("BULRUSH_LONG_TESTS") == "" {
		t.Skip("set BULRUSH_LONG_TESTS=1 to run it")
	}
	testutil.ExpectFailure(t, "a flood of small packets delays the resumption beyond 10 s", func() error {
		scenario := GenerateAttackScenario(2300074, 300)
		scenario.StopsAtResumption = true
		violation := Run(scenario, Options{}).Violation
		if violation == nil {
			return nil
		}
		if violation.Check != CheckResumption {
			t.Fatal(violation)
		}
		return violation
	})
}
