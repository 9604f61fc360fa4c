package client

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/bulrush-network/bulrush/internal/payments/transfer"
	"github.com/bulrush-network/bulrush/internal/rpc/api"
	"github.com/bulrush-network/bulrush/internal/rpc/rpctest"
)

// answerAfter returns a submit function that reports final after latency, give or take a fifth.
func answerAfter(latency time.Duration) submitFunction {
	return func(ctx context.Context, request *api.SubmitRequest, deliver func([]api.Result)) {
		time.AfterFunc(latency*4/5+rand.N(latency*2/5), func() {
			answerAll(api.Result{Status: api.StatusFinal, Outcome: transfer.Applied, Height: Height(time.Now().UnixMilli())})(ctx, request, deliver)
		})
	}
}

// BenchmarkHedging offers an open load with Zipf-distributed senders to 300 mock nodes
// that answer in 0.5 s, without proofs. Of the faulty nodes, half never answer and half take 3 s.
func BenchmarkHedging(b *testing.B) {
	const nodeCount, duration, tick = 300, 30 * time.Second, time.Millisecond
	for _, test := range []struct {
		name              string
		rate, faultyCount int
	}{{"3000-honest", 3000, 0}, {"3000-faulty", 3000, 40}, {"15000-faulty", 15000, 40}} {
		b.Run(test.name, func(b *testing.B) {
			ledger := rpctest.NewChain(b, "test")
			backends := make([]api.Backend, nodeCount)
			for index := range backends {
				submit := answerAfter(500 * time.Millisecond)
				if index < test.faultyCount/2 {
					submit = func(context.Context, *api.SubmitRequest, func([]api.Result)) {}
				} else if index < test.faultyCount {
					submit = answerAfter(3 * time.Second)
				}
				backends[index] = &faultyBackend{Chain: ledger, submit: submit}
			}
			client, _ := startClient(b, ledger, Config{SkipProofs: true}, backends...)
			senders := rand.NewZipf(rand.New(rand.NewPCG(1, 1)), 1.01, 10, 1_000_000)
			latencies := make([]time.Duration, test.rate*int(duration/time.Second))
			var open sync.WaitGroup
			var copyCount atomic.Int64
			start := time.Now()
			for index := range latencies {
				scheduled := start.Add((time.Duration(index) * time.Second / time.Duration(test.rate)).Truncate(tick))
				time.Sleep(time.Until(scheduled))
				sender := senders.Uint64()
				open.Add(1)
				client.SubmitAsync(Transfer{Sender: Address{byte(sender), byte(sender >> 8), byte(sender >> 16)}, Nonce: uint64(index)}, SubmitOptions{}, func(result Result) {
					latencies[index] = time.Since(scheduled)
					copyCount.Add(int64(result.SendCount))
					open.Done()
				})
			}
			open.Wait()
			slices.Sort(latencies)
			b.ReportMetric(0, "ns/op")
			for name, perMille := range map[string]int{"p50-ms": 500, "p99-ms": 990, "p99.9-ms": 999} {
				b.ReportMetric(float64(latencies[len(latencies)*perMille/1000].Milliseconds()), name)
			}
			b.ReportMetric(float64(copyCount.Load())/float64(len(latencies)), "copies/transfer")
		})
	}
}
