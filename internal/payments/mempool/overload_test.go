package mempool

import (
	"fmt"
	"testing"
	"time"
)

func TestAcceptedTransferHasABoundedWaitInASuddenOverload(t *testing.T) {
	const roundTime, capacityPerSecond = 100 * time.Millisecond, 6000
	result := loadModel{
		validatorCount: 30, accountCount: 100_000, blockCapacity: 600, transfersPerSecond: 4 * capacityPerSecond,
		abandonsRefused: true, duration: 60 * roundTime, roundTime: roundTime,
	}.runPools(t)
	p99, longest := getPercentile(result.delays, 99), getPercentile(result.delays, 100)
	t.Logf("p99 %s, longest %s, %.0f transfers/s", p99, longest, result.orderedPerSecond)
	if p99 > 13*roundTime || longest > 30*roundTime || result.orderedPerSecond < capacityPerSecond*0.95 {
		t.Error("expected a p99 of at most 13 rounds, at most 30 rounds, and full blocks")
	}
}

// A block of max_payload_bytes would take 2 s here.
func TestGoodputAndWaitStayFlatUnderOverload(t *testing.T) {
	const transferTime, capacityPerSecond = 100 * time.Microsecond, 8750
	for _, loadPercent := range []int{100, 130, 400} {
		t.Run(fmt.Sprint(loadPercent, "%"), func(t *testing.T) {
			t.Parallel()
			result := loadModel{
				validatorCount: 60, entryNodeCount: 32, accountCount: 100_000, blockCapacity: 20_000, abandonsRefused: true,
				warmupPerSecond: 2000, transfersPerSecond: capacityPerSecond * loadPercent / 100, duration: 15 * time.Second,
				roundTime: 50 * time.Millisecond, transferTime: transferTime,
			}.runPools(t)
			p99, longestRound := getPercentile(result.delays, 99), getPercentile(result.rounds, 100)
			t.Logf("p99 %s, longest round %s, %.0f transfers/s, %.2f forwards per transfer", p99, longestRound, result.orderedPerSecond, result.forwardsPerTransfer)
			if p99 > 3*time.Second || longestRound > targetBlockInterval*5/4 || result.orderedPerSecond < capacityPerSecond*0.95 || result.forwardsPerTransfer > 1.4 {
				t.Errorf("expected a p99 of at most 3 s, rounds of about %s, %d transfers/s and at most 1.4 forwards", targetBlockInterval, capacityPerSecond)
			}
		})
	}
}

// BenchmarkOverload reports the delay of the accepted part of 60,000 transfers/s, in virtual time.
func BenchmarkOverload(b *testing.B) {
	for _, transferTime := range []time.Duration{20 * time.Microsecond, 42 * time.Microsecond, 75 * time.Microsecond} {
		b.Run(fmt.Sprintf("transfer=%s", transferTime), func(b *testing.B) {
			model := newTestbedModel(60_000, transferTime)
			model.entryNodeCount, model.abandonsRefused, model.silentPeriod = 256, true, 0
			model.runPools(b).reportMetrics(b)
		})
	}
}
