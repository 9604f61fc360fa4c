package mempool

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/bulrush-network/bulrush/internal/payments/mempool/pooltest"
	"github.com/bulrush-network/bulrush/internal/payments/transfer"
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
	const transferTime, capacityPerSecond, maxRoundTime = 100 * time.Microsecond, 8500, 500 * time.Millisecond
	for _, loadPercent := range []int{100, 130, 400} {
		t.Run(fmt.Sprint(loadPercent, "%"), func(t *testing.T) {
			t.Parallel()
			result := loadModel{
				validatorCount: 60, entryNodeCount: 32, accountCount: 100_000, blockCapacity: 20_000, abandonsRefused: true,
				warmupPerSecond: 2000, transfersPerSecond: capacityPerSecond * loadPercent / 100, duration: 10 * time.Second,
				roundTime: 50 * time.Millisecond, transferTime: transferTime,
			}.runPools(t)
			p99, longestRound := getPercentile(result.delays, 99), getPercentile(result.rounds, 100)
			t.Logf("p99 %s, longest round %s, %.0f transfers/s, %.2f forwards per transfer", p99, longestRound, result.orderedPerSecond, result.forwardsPerTransfer)
			if p99 > 3*time.Second || longestRound > maxRoundTime || result.orderedPerSecond < capacityPerSecond*0.95 || result.forwardsPerTransfer > 1.4 {
				t.Errorf("expected a p99 of at most 3 s, rounds of at most %s, %d transfers/s and at most 1.4 forwards", maxRoundTime, capacityPerSecond)
			}
		})
	}
}

func TestBatchMakesUpForMissedBlocks(t *testing.T) {
	network := pooltest.NewNetwork(t, 8)
	network.Parameters.MaxPayloadBytes = 800 * typicalEntryBytes
	c := newCluster(t, network, 8)
	var counts []int
	for round := range 15 {
		for node := range c.pools {
			c.submitTransfers(node, 1, pooltest.NewSequence(node, uint64(round*1000), 1000)...)
		}
		c.isLate = func(node int) bool { return node == 0 && round >= 11 && round < 14 }
		payload := c.proposeHonestly()
		c.appendBlock(payload)
		counts = append(counts, len(slices.DeleteFunc(listTransfers(payload), func(included transfer.Transfer) bool {
			return included.Sender != pooltest.GetAddress(0)
		})))
	}
	if counts[13] != 0 || counts[14] < 3*counts[10] {
		t.Errorf("the blocks have %v transfers of the late node, expected none in three and then three shares", counts)
	}
}

// A sender of 1,000 transfers/s has 1,500 in flight while rounds are long.
func TestNodeWithoutARecentShareHasHeadroomUntilBlocksAreFull(t *testing.T) {
	network := pooltest.NewNetwork(t, 300)
	network.Parameters.MaxPayloadBytes = 640 << 10
	for fillPercent, expected := range map[int]bool{65: true, 95: false} {
		limits := newCongestion(network)
		for range 2 * historyBlocks {
			limits.recordBlock(int(network.Parameters.MaxPayloadBytes)*fillPercent/100, 0, new(blockClock))
		}
		if limits.updateLimits(nil); (limits.capacity >= 1500) != expected {
			t.Errorf("blocks are %d%% full and the capacity is %d", fillPercent, limits.capacity)
		}
	}
}

// BenchmarkOverload reports the delay of the accepted part of 60,000 transfers/s, in virtual time.
func BenchmarkOverload(b *testing.B) {
	for _, transferTime := range []time.Duration{20 * time.Microsecond, 42 * time.Microsecond, 75 * time.Microsecond} {
		b.Run(fmt.Sprintf("transfer=%s", transferTime), func(b *testing.B) {
			model := newTestbedModel(60_000, transferTime)
			model.entryNodeCount, model.abandonsRefused, model.silentPeriod, model.latePeriod = 256, true, 0, 5
			model.runPools(b).reportMetrics(b)
		})
	}
}
