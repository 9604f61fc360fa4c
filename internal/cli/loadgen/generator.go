// Package loadgen offers open-loop traffic to a running network, from accounts that one key funds.
package loadgen

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/bulrush-network/bulrush/client"
	"github.com/bulrush-network/bulrush/internal/traffic"
)

const (
	// MaxTransferCount and MaxAccountCount limit one run, whose schedule and results are in memory.
	MaxTransferCount = 20_000_000
	MaxAccountCount  = 100_000

	zipfExponent   = 1
	transferAmount = 1
)

// Config describes a run. Every field is required.
type Config struct {
	Client  *client.Client
	Network *client.Network
	// Key funds the accounts, and gets back what they have left.
	Key *client.Key
	// Rate is in transfers per second.
	Rate         uint64
	Duration     time.Duration
	AccountCount uint64
	// Options apply to each transfer, and must have a Timeout. That also limits how long after Duration a late transfer is sent.
	Options client.SubmitOptions
}

func (c *Config) getTransferCount() float64 { return float64(c.Rate) * c.Duration.Seconds() }

// Validate checks the numbers, and names them as the flags of the command.
func (c *Config) Validate() error {
	if count := c.getTransferCount(); count < 1 || count > MaxTransferCount {
		return fmt.Errorf("--rate %d for --duration %s gives %g transfers, expected 1 to %d", c.Rate, c.Duration, count, MaxTransferCount)
	}
	if c.AccountCount < 2 || c.AccountCount > MaxAccountCount {
		return fmt.Errorf("--accounts is %d, expected 2 to %d", c.AccountCount, MaxAccountCount)
	}
	return nil
}

// Report describes the scheduled transfers. Its durations start at a transfer's scheduled time, so they include delays in the client.
type Report struct {
	// Offered counts the scheduled transfers, Final those with a checked proof, and Applied those that also moved funds.
	Offered int `json:"offered"`
	Final   int `json:"final"`
	Applied int `json:"applied"`
	// Latency counts a transfer that is not final as infinite, and SendLag one that was not sent.
	Latency traffic.Distribution `json:"latency_ms"`
	SendLag traffic.Distribution `json:"send_lag_ms"`
	// Throughput is the rate of final results that arrived within the duration.
	Throughput float64 `json:"final_per_second"`
	// Failures counts the other transfers by status and reason.
	Failures map[string]int `json:"failures"`
}

// Generator is one run.
type Generator struct {
	Config
	// arrivalTimes and payments are the schedule.
	arrivalTimes []time.Duration
	payments     []scheduledPayment
	accounts     []account

	// mutex guards the remaining fields, and the balances of accounts.
	mutex               sync.Mutex
	report              Report
	latencies, sendLags []traffic.Millis
	timelyCount         int
}

// scheduledPayment has the indexes of two different accounts.
type scheduledPayment struct{ sender, recipient uint32 }

// New draws the schedule of a valid config: Poisson arrivals, with senders and recipients from a Zipf distribution.
func New(config Config, random *rand.Rand) *Generator {
	count, accountCount := int(config.getTransferCount()+0.5), int(config.AccountCount)
	generator := &Generator{
		Config: config, arrivalTimes: traffic.DrawArrivalTimes(random, count, 0, config.Duration), payments: make([]scheduledPayment, count),
		accounts: deriveAccounts(&config), report: Report{Offered: count, Failures: map[string]int{}},
	}
	sampler := traffic.NewZipfSampler(accountCount, zipfExponent)
	for index := range generator.payments {
		// The busiest recipients are the least busy senders.
		sender, recipient := sampler.DrawRank(random.Uint64()), accountCount-1-sampler.DrawRank(random.Uint64())
		if recipient == sender {
			recipient = (recipient + 1) % accountCount
		}
		generator.payments[index] = scheduledPayment{uint32(sender), uint32(recipient)}
		generator.accounts[sender].scheduledCount++
	}
	return generator
}

// SendTraffic sends each transfer at its time, whatever the earlier results, and waits for all results. If ctx ends, it sends no more.
func (g *Generator) SendTraffic(ctx context.Context) (Report, error) {
	sendContext, cancel := context.WithTimeout(ctx, g.Duration+g.Options.Timeout)
	defer cancel()
	start := time.Now()
	var open sync.WaitGroup
	traffic.SendOpenLoop(sendContext, start, len(g.payments), func(index int) time.Duration { return g.arrivalTimes[index] }, func(first, end int) {
		for index := first; index < end; index++ {
			g.sendPayment(sendContext, index, start, &open)
		}
	})
	open.Wait()
	report := g.report
	if unsentCount := report.Offered - len(g.sendLags); unsentCount > 0 {
		report.Failures["unsent"] = unsentCount
	}
	report.Latency, report.SendLag = summarizeDurations(g.latencies, report.Offered), summarizeDurations(g.sendLags, report.Offered)
	report.Throughput = float64(g.timelyCount) / g.Duration.Seconds()
	if report.Applied < report.Offered {
		return report, errors.Join(fmt.Errorf("%d of %d transfers were not applied: %v", report.Offered-report.Applied, report.Offered, report.Failures), context.Cause(ctx))
	}
	return report, nil
}

// summarizeDurations extends samples to count with infinite ones.
func summarizeDurations(samples []traffic.Millis, count int) traffic.Distribution {
	for len(samples) < count {
		samples = append(samples, traffic.Infinite)
	}
	return traffic.ComputeDistribution(samples)
}

func (g *Generator) sendPayment(ctx context.Context, index int, start time.Time, open *sync.WaitGroup) {
	sender, recipient := &g.accounts[g.payments[index].sender], &g.accounts[g.payments[index].recipient]
	signed, err := sender.wallet.Sign(ctx, recipient.address, transferAmount)
	if err != nil {
		return // No node has proved a block time. The report counts the transfer as unsent.
	}
	getDelay := func() traffic.Millis {
		return traffic.Millis((time.Since(start) - g.arrivalTimes[index] + time.Millisecond - 1).Milliseconds())
	}
	sendLag := getDelay()
	open.Add(1)
	g.Client.SubmitAsync(signed, g.Options, func(result client.Result) {
		defer open.Done()
		g.mutex.Lock()
		defer g.mutex.Unlock()
		g.sendLags = append(g.sendLags, sendLag)
		isUncertain := hasUncertainEffect(&result)
		if isUncertain {
			sender.balance -= transferAmount + signed.MaxFee
			sender.isUncertain, recipient.isUncertain = true, true
		}
		if result.Status == client.StatusFinal {
			g.report.Final++
			if g.latencies = append(g.latencies, getDelay()); time.Since(start) <= g.Duration {
				g.timelyCount++
			}
		}
		if result.Outcome == client.Applied {
			g.report.Applied++
			sender.balance -= transferAmount + result.Fee
			recipient.balance += transferAmount
		} else {
			g.report.Failures[describeFailure(&result)]++
		}
	})
}

func describeFailure(result *client.Result) string {
	switch result.Status {
	case client.StatusFinal:
		return result.Outcome.String()
	case client.StatusExpired:
		return string(result.Status)
	default:
		return string(result.Status) + "_" + string(result.Reason)
	}
}
