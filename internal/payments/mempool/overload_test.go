package mempool

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/payments/mempool/pooltest"
)

// runOverload starts m's load on an idle network. A client abandons a refused transfer. It
// returns the sorted delays of the accepted transfers, of which a pending one counts with its age, and the throughput.
func (m burstModel) runOverload(tb testing.TB) (delays []time.Duration, orderedPerSecond float64) {
	network := pooltest.NewNetwork(tb, m.validatorCount)
	network.Parameters.MaxPayloadBytes = uint32(m.blockCapacity * typicalEntryBytes)
	c, traffic := newCluster(tb, network, m.accountCount), pooltest.NewTraffic(m.accountCount)
	arrivalByID, arrivedCount := map[chain.Hash]time.Duration{}, 0
	delays = m.runRounds(c.noteLeaderTimeout, func(now time.Duration) (arrivals []time.Duration) {
		for ; m.getArrivalTime(arrivedCount) < now; arrivedCount++ {
			offered := traffic.GenerateTransfers(1)[0]
			offered.Amount = 1
			decision := c.submitTransfers(m.getEntryNode(offered.Sender), 1, pooltest.SignTransfer(offered))[0]
			if decision.Verdict == VerdictQueued {
				arrivalByID[decision.ID] = m.getArrivalTime(arrivedCount)
			}
		}
		payload := c.proposeHonestly()
		c.appendBlock(payload)
		for _, included := range payload.GetEntries() {
			arrivals = append(arrivals, arrivalByID[included.ID])
			delete(arrivalByID, included.ID)
		}
		return arrivals
	})
	end := m.getArrivalTime(arrivedCount)
	orderedPerSecond = float64(len(delays)) / end.Seconds()
	for _, at := range arrivalByID {
		delays = append(delays, end-at)
	}
	slices.Sort(delays)
	return delays, orderedPerSecond
}

func TestAcceptedTransferHasABoundedWaitInASuddenOverload(t *testing.T) {
	const roundTime, capacityPerSecond = 100 * time.Millisecond, 6000
	delays, orderedPerSecond := burstModel{
		validatorCount: 30, accountCount: 100_000, blockCapacity: 600, transfersPerSecond: 4 * capacityPerSecond,
		roundCount: 60,
		roundTime:  roundTime, silentPeriod: 1 << 30,
	}.runOverload(t)
	p99, longest := getPercentile(delays, 99)/roundTime, getPercentile(delays, 100)/roundTime
	t.Logf("p99 %d rounds, longest %d rounds, %.0f transfers/s", p99, longest, orderedPerSecond)
	if p99 > 12 || longest > 30 || orderedPerSecond < capacityPerSecond*0.95 {
		t.Error("expected a p99 of at most 12 rounds, at most 30 rounds, and full blocks")
	}
}

// BenchmarkOverload reports the queueing delay of the accepted part of 60,000 transfers/s on
// 300 pools, in virtual time.
func BenchmarkOverload(b *testing.B) {
	for _, transferTime := range []time.Duration{20 * time.Microsecond, 45 * time.Microsecond} {
		b.Run(fmt.Sprintf("transfer=%s", transferTime), func(b *testing.B) {
			delays, orderedPerSecond := burstModel{
				validatorCount: 300, accountCount: 1_000_000, blockCapacity: 8192, transfersPerSecond: 60_000, roundCount: 80,
				roundTime: 45 * time.Millisecond, transferTime: transferTime, silentPeriod: 20, silentTime: 400 * time.Millisecond,
			}.runOverload(b)
			b.ReportMetric(getPercentile(delays, 50).Seconds(), "p50-s")
			b.ReportMetric(getPercentile(delays, 99).Seconds(), "p99-s")
			b.ReportMetric(getPercentile(delays, 100).Seconds(), "max-s")
			b.ReportMetric(orderedPerSecond, "ordered/s")
		})
	}
}
