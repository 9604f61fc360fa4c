package sim

import (
	"testing"
	"time"

	"github.com/bulrush-network/bulrush/internal/consensus/wire"
	"github.com/bulrush-network/bulrush/internal/peer/floodguard"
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

func TestPacketFloodersAreDisconnectedAndPacedOnesAreNot(t *testing.T) {
	testutil.RequireLongTests(t)
	t.Parallel()
	const attackerCount, honestCount = 21, floodguard.MinValidatorCount - 21
	for behavior, expectsPenalties := range map[string]bool{"packet_flood": true, "paced_flood": false} {
		scenario := newDefaultTimingScenario(1, floodguard.MinValidatorCount)
		scenario.MinDuration, scenario.StopsAtHeal = 2*time.Second, true
		for index := range attackerCount {
			scenario.AddAttacker(index, Attack{Behaviors: []string{behavior}})
		}
		result := runChecked(t, scenario)
		requireFault(t, result, FaultKind(behavior))
		// The reserve has room for two flooders.
		if count := result.PenaltyCount; (count >= (attackerCount-2)*honestCount) != expectsPenalties || (count != 0) != expectsPenalties {
			t.Errorf("%s: %d penalties, expected one for nearly each attacker at each honest node: %t", behavior, count, expectsPenalties)
		}
	}
}

// 50 of 300 validators send each node 20 small requests a second, and five honest validators share a core.
func TestLongPacketFloodDoesNotDelayTheResumption(t *testing.T) {
	t.Parallel()
	testutil.RequireLongTests(t)
	scenario := GenerateAttackScenario(2300074, 300)
	scenario.StopsAtResumption = true
	requireFault(t, runChecked(t, scenario), "request_flood")
}
