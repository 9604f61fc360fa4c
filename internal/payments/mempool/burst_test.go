package mempool

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/payments/mempool/pooltest"
	"github.com/bulrush-network/bulrush/internal/payments/transfer"
)

const (
	modelExpirySeconds = 600
	// modelWarmup is the time before the measured load.
	modelWarmup = 3 * time.Second
)

// loadModel describes a network in virtual time. Each sender has one entry node, and resends
// a refused transfer after 500 ms unless abandonsRefused is set.
type loadModel struct {
	validatorCount, accountCount, blockCapacity, transfersPerSecond int
	// entryNodeCount is validatorCount by default.
	entryNodeCount  int
	abandonsRefused bool
	// One node in latePeriod is on a slow machine, and two thirds of its batches miss the leader.
	latePeriod int
	// The load lasts for duration, after modelWarmup at warmupPerSecond.
	duration        time.Duration
	warmupPerSecond int
	// A round takes roundTime plus transferTime for each transfer in its block.
	roundTime, transferTime time.Duration
	// One leader in silentPeriod proposes nothing, which takes silentTime.
	silentPeriod int
	silentTime   time.Duration
}

type loadResult struct {
	// delays are the sorted times from the first submission of a transfer until its block is executed.
	// A transfer that is still pending counts with its age.
	delays []time.Duration
	// rounds are the sorted durations of the rounds, without the timeouts.
	rounds                                   []time.Duration
	orderedPerSecond                         float64
	refusalsPerTransfer, forwardsPerTransfer float64
}

func getPercentile(sorted []time.Duration, percent int) time.Duration {
	return sorted[(len(sorted)-1)*percent/100]
}

func (m loadModel) getArrivalTime(number int) time.Duration {
	warmupCount := m.warmupPerSecond * int(modelWarmup/time.Second)
	if number < warmupCount {
		return time.Duration(number) * time.Second / time.Duration(m.warmupPerSecond)
	}
	return modelWarmup + time.Duration(number-warmupCount)*time.Second/time.Duration(m.transfersPerSecond)
}

// runRounds calls buildBlock for each leader that is not silent. It returns the arrival times of its block's transfers.
func (m loadModel) runRounds(onTimeout func(), buildBlock func(now time.Duration) []time.Duration) (result loadResult) {
	random := rand.New(rand.NewPCG(1, 1))
	var unexecuted [][]time.Duration
	now, orderedCount := time.Duration(0), 0
	for now < modelWarmup+m.duration {
		if m.silentPeriod != 0 && random.IntN(m.silentPeriod) == 0 {
			now += m.silentTime
			onTimeout()
		}
		arrivals := buildBlock(now)
		if unexecuted = append(unexecuted, arrivals); len(unexecuted) > pipelineDepth {
			for _, arrival := range unexecuted[0] {
				if arrival >= modelWarmup {
					result.delays = append(result.delays, now-arrival)
				}
			}
			unexecuted = unexecuted[1:]
		}
		duration := m.roundTime + time.Duration(len(arrivals))*m.transferTime
		if now += duration; now > modelWarmup {
			result.rounds, orderedCount = append(result.rounds, duration), orderedCount+len(arrivals)
		}
	}
	result.orderedPerSecond = float64(orderedCount) / (now - modelWarmup).Seconds()
	slices.Sort(result.delays)
	slices.Sort(result.rounds)
	return result
}

// runQueue runs the load through one FIFO queue, in blocks of blockCount transfers.
func (m loadModel) runQueue(blockCount int) loadResult {
	orderedCount := 0
	return m.runRounds(func() {}, func(now time.Duration) (arrivals []time.Duration) {
		for ; m.getArrivalTime(orderedCount) < now && len(arrivals) < blockCount; orderedCount++ {
			arrivals = append(arrivals, m.getArrivalTime(orderedCount))
		}
		return arrivals
	})
}

func (m loadModel) runPools(tb testing.TB) loadResult {
	network := pooltest.NewNetwork(tb, m.validatorCount)
	network.Parameters.MaxPayloadBytes, network.Parameters.ExpiryWindowSeconds = uint32(m.blockCapacity*typicalEntryBytes), modelExpirySeconds
	c, traffic := newCluster(tb, network, m.accountCount), pooltest.NewTraffic(m.accountCount)
	random := rand.New(rand.NewPCG(2, 2))
	c.isLate = func(node int) bool { return m.latePeriod != 0 && node%m.latePeriod == 0 && random.IntN(3) != 0 }
	type resend struct {
		transfer.Transfer
		at time.Duration
	}
	var resends []resend
	var blockTimes []chain.Timestamp
	arrivalByID, arrivedCount, refusalCount, forwardedCount := map[chain.Hash]time.Duration{}, 0, 0, 0
	submitTransfer := func(offered transfer.Transfer, at time.Duration) {
		entryNode := (int(offered.Sender[0])<<8 + int(offered.Sender[1])) % cmp.Or(m.entryNodeCount, m.validatorCount)
		decision := c.submitTransfers(entryNode, 1, offered)[0]
		if decision.Verdict != VerdictQueued {
			if refusalCount++; m.abandonsRefused {
				return
			}
			resends = append(resends, resend{offered, at + 500*time.Millisecond})
		}
		arrivalByID[decision.ID] = cmp.Or(arrivalByID[decision.ID], at)
	}
	result := m.runRounds(c.noteLeaderTimeout, func(now time.Duration) (arrivals []time.Duration) {
		for ; m.getArrivalTime(arrivedCount) < now; arrivedCount++ {
			at := m.getArrivalTime(arrivedCount)
			for ; len(resends) > 0 && resends[0].at <= at; resends = resends[1:] {
				submitTransfer(resends[0].Transfer, at)
			}
			submitTransfer(changeTransfer(traffic.GenerateTransfers(1)[0], func(offered *transfer.Transfer) {
				offered.Amount, offered.ExpiresAt = 1, pooltest.StartTime.ToSeconds()+modelExpirySeconds
			}), at)
		}
		payload := c.proposeHonestly()
		blockTimes = append(blockTimes, pooltest.StartTime.Add(now))
		c.blockTime = blockTimes[max(0, len(blockTimes)-1-pipelineDepth)]
		c.appendBlock(payload)
		forwardedCount += c.forwardedCount
		for _, included := range payload.GetEntries() {
			arrivals = append(arrivals, arrivalByID[included.ID])
			delete(arrivalByID, included.ID)
		}
		return arrivals
	})
	result.refusalsPerTransfer, result.forwardsPerTransfer = float64(refusalCount)/float64(len(c.ordered)), float64(forwardedCount)/float64(len(c.ordered))
	for _, at := range arrivalByID {
		result.delays = append(result.delays, m.getArrivalTime(arrivedCount)-at)
	}
	slices.Sort(result.delays)
	return result
}

// With equal shares for all forwarders, the nodes of the hottest senders wait until every other backlog is gone.
func TestHotSendersAreNotStarvedByABacklog(t *testing.T) {
	model := loadModel{
		validatorCount: 60, accountCount: 100_000, blockCapacity: 1000, transfersPerSecond: 1800, duration: time.Minute,
		roundTime: 100 * time.Millisecond, transferTime: 375 * time.Microsecond, silentPeriod: 20, silentTime: 700 * time.Millisecond,
	}
	delay, idealDelay := getPercentile(model.runPools(t).delays, 99), getPercentile(model.runQueue(1150).delays, 99)
	t.Logf("p99 delay %s, FIFO %s", delay, idealDelay)
	if idealDelay < time.Second || delay > idealDelay*3/2 {
		t.Error("expected a FIFO delay of at least 1 s, and at most 1.5 times that delay")
	}
}

func (r loadResult) reportMetrics(b *testing.B) {
	b.ReportMetric(getPercentile(r.delays, 50).Seconds(), "p50-s")
	b.ReportMetric(getPercentile(r.delays, 99).Seconds(), "p99-s")
	b.ReportMetric(getPercentile(r.rounds, 50).Seconds(), "round-s")
	b.ReportMetric(r.orderedPerSecond, "ordered/s")
	b.ReportMetric(r.refusalsPerTransfer, "refusals/transfer")
	b.ReportMetric(r.forwardsPerTransfer, "forwards/transfer")
}

// newTestbedModel has 300 validators, of which two clients use 32.
func newTestbedModel(transfersPerSecond int, transferTime time.Duration) loadModel {
	return loadModel{
		validatorCount: 300, entryNodeCount: 32, accountCount: 1_000_000, blockCapacity: int(chain.GetDefaultParameters().MaxPayloadBytes) / typicalEntryBytes,
		warmupPerSecond: 3000, transfersPerSecond: transfersPerSecond, duration: 30 * time.Second,
		roundTime: 50 * time.Millisecond, transferTime: transferTime, silentPeriod: 30, silentTime: 400 * time.Millisecond,
	}
}

// BenchmarkBurst reports the delay of 15,000 transfers/s, in virtual time.
func BenchmarkBurst(b *testing.B) {
	for _, transferTime := range []time.Duration{30 * time.Microsecond, 42 * time.Microsecond, 52 * time.Microsecond} {
		b.Run(fmt.Sprintf("transfer=%s", transferTime), func(b *testing.B) {
			model := newTestbedModel(15_000, transferTime)
			model.runPools(b).reportMetrics(b)
			b.ReportMetric(getPercentile(model.runQueue(model.blockCapacity).delays, 99).Seconds(), "fifo-p99-s")
		})
	}
}
