package mempool

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/payments/mempool/pooltest"
	"github.com/bulrush-network/bulrush/internal/payments/transfer"
)

// burstModel describes a network in virtual time. Each sender has one entry node,
// as with the public client, and resends a refused transfer after 500 ms.
type burstModel struct {
	validatorCount, accountCount, blockCapacity, transfersPerSecond, roundCount int
	// A round takes roundTime plus transferTime for each transfer in its block.
	roundTime, transferTime time.Duration
	// One leader in silentPeriod proposes nothing, which takes silentTime.
	silentPeriod int
	silentTime   time.Duration
}

type burstResult struct {
	// delays are the sorted times from the first submission of a transfer to the end of its block's round.
	delays []time.Duration
	// idealDelays are those of one FIFO queue, in blocks of the same capacity.
	idealDelays                  []time.Duration
	refusalCount, forwardedCount int
}

func getPercentile(sorted []time.Duration, percent int) time.Duration {
	return sorted[(len(sorted)-1)*percent/100]
}

func (m burstModel) getArrivalTime(number int) time.Duration {
	return time.Duration(number) * time.Second / time.Duration(m.transfersPerSecond)
}

func (m burstModel) getEntryNode(sender chain.PublicKey) int {
	return (int(sender[0])<<8 + int(sender[1])) % m.validatorCount
}

// runRounds calls buildBlock for each leader that is not silent. It returns the arrival times of its block's transfers.
func (m burstModel) runRounds(onTimeout func(), buildBlock func(now time.Duration) []time.Duration) (delays []time.Duration) {
	random := rand.New(rand.NewPCG(1, 1))
	var now time.Duration
	for range m.roundCount {
		if random.IntN(m.silentPeriod) == 0 {
			now += m.silentTime
			onTimeout()
		}
		arrivals := buildBlock(now)
		now += m.roundTime + time.Duration(len(arrivals))*m.transferTime
		for _, arrival := range arrivals {
			delays = append(delays, now-arrival)
		}
	}
	slices.Sort(delays)
	return delays
}

func (m burstModel) runBurst(tb testing.TB) (result burstResult) {
	network := pooltest.NewNetwork(tb, m.validatorCount)
	network.Parameters.MaxPayloadBytes = uint32(m.blockCapacity * typicalEntryBytes)
	c, traffic := newCluster(tb, network, m.accountCount), pooltest.NewTraffic(m.accountCount)
	type resend struct {
		transfer.Transfer
		at time.Duration
	}
	var resends []resend
	arrivalByID, arrivedCount, largestBlock := map[chain.Hash]time.Duration{}, 0, 0
	submitTransfer := func(offered transfer.Transfer, at time.Duration) chain.Hash {
		decision := c.submitTransfers(m.getEntryNode(offered.Sender), 1, offered)[0]
		if decision.Verdict != VerdictQueued {
			resends = append(resends, resend{offered, at + 500*time.Millisecond})
			result.refusalCount++
		}
		return decision.ID
	}
	result.delays = m.runRounds(c.noteLeaderTimeout, func(now time.Duration) (arrivals []time.Duration) {
		for ; m.getArrivalTime(arrivedCount) < now; arrivedCount++ {
			at := m.getArrivalTime(arrivedCount)
			for ; len(resends) > 0 && resends[0].at <= at; resends = resends[1:] {
				submitTransfer(resends[0].Transfer, at)
			}
			arrivalByID[submitTransfer(traffic.GenerateTransfers(1)[0], at)] = at
		}
		payload := c.proposeHonestly()
		c.appendBlock(payload)
		result.forwardedCount += c.forwardedCount
		for _, included := range payload.GetEntries() {
			arrivals = append(arrivals, arrivalByID[included.ID])
			delete(arrivalByID, included.ID)
		}
		largestBlock = max(largestBlock, len(arrivals))
		return arrivals
	})
	// A transfer that is still pending counts with its age.
	for _, at := range arrivalByID {
		result.delays = append(result.delays, m.getArrivalTime(arrivedCount)-at)
	}
	slices.Sort(result.delays)
	orderedCount := 0
	result.idealDelays = m.runRounds(func() {}, func(now time.Duration) (arrivals []time.Duration) {
		for ; m.getArrivalTime(orderedCount) < now && len(arrivals) < max(largestBlock, m.blockCapacity); orderedCount++ {
			arrivals = append(arrivals, m.getArrivalTime(orderedCount))
		}
		return arrivals
	})
	return result
}

// With equal shares for all forwarders, the nodes of the hottest senders wait until every other backlog is gone.
func TestHotSendersAreNotStarvedByABacklog(t *testing.T) {
	result := burstModel{
		validatorCount: 60, accountCount: 100_000, blockCapacity: 1000, transfersPerSecond: 1800, roundCount: 150,
		roundTime: 100 * time.Millisecond, transferTime: 375 * time.Microsecond, silentPeriod: 20, silentTime: 700 * time.Millisecond,
	}.runBurst(t)
	delay, idealDelay := getPercentile(result.delays, 99), getPercentile(result.idealDelays, 99)
	t.Logf("p99 delay %s, FIFO %s, %d refusals", delay, idealDelay, result.refusalCount)
	if idealDelay < time.Second || delay > 2*idealDelay {
		t.Error("expected a FIFO delay of at least 1 s, and at most twice that delay")
	}
}

// BenchmarkBurst reports the queueing delay of 15,000 transfers/s on 300 pools, in virtual time.
func BenchmarkBurst(b *testing.B) {
	for _, transferTime := range []time.Duration{20 * time.Microsecond, 35 * time.Microsecond, 45 * time.Microsecond} {
		b.Run(fmt.Sprintf("transfer=%s", transferTime), func(b *testing.B) {
			result := burstModel{
				validatorCount: 300, accountCount: 1_000_000, blockCapacity: 8192, transfersPerSecond: 15_000, roundCount: 150,
				roundTime: 45 * time.Millisecond, transferTime: transferTime, silentPeriod: 20, silentTime: 400 * time.Millisecond,
			}.runBurst(b)
			b.ReportMetric(getPercentile(result.delays, 50).Seconds(), "p50-s")
			b.ReportMetric(getPercentile(result.delays, 99).Seconds(), "p99-s")
			b.ReportMetric(getPercentile(result.idealDelays, 99).Seconds(), "fifo-p99-s")
			b.ReportMetric(float64(result.refusalCount)/float64(len(result.delays)), "refusals/transfer")
			b.ReportMetric(float64(result.forwardedCount)/float64(len(result.delays)), "forwards/transfer")
		})
	}
}
