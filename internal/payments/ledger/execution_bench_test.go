//go:build linux

package ledger_test

import (
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"runtime"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/payments/ledger"
	"github.com/bulrush-network/bulrush/internal/payments/mempool/pooltest"
	"github.com/bulrush-network/bulrush/internal/payments/transfer"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

const (
	loadAccountCount = 1_000_000
	blocksPerSecond  = 20
)

// executionLoad has senders and recipients with a Zipf distribution, and the clients' default expiry.
type executionLoad struct {
	*testing.B
	state  *ledger.Ledger
	random *rand.Rand
	height int
}

func (l *executionLoad) drawAccount() ledger.AccountIndex {
	rank := uint64(math.Pow(loadAccountCount, l.random.Float64()))
	return ledger.AccountIndex(rank * 7919 % loadAccountCount)
}

func (l *executionLoad) buildBlock(size int) (*chain.Block, []byte) {
	l.height++
	block := &chain.Block{Rules: chain.LatestRulesVersion, Height: chain.Height(l.height)}
	block.Time = chain.Timestamp(1_800_000_000_000 + l.height*1000/blocksPerSecond)
	builder := l.state.NewPayloadBuilder(chain.MaxPayloadLimit, size)
	for range size {
		accounts := ledger.TransferAccounts{SenderIndex: l.drawAccount(), RecipientIndex: l.drawAccount()}
		added := transfer.Transfer{Amount: 1, PaymentID: l.random.Uint64(), ExpiresAt: block.Time.ToSeconds() + 30, MaxFee: 1}
		builder.AddWithAccounts(&added, chain.Hash{}, accounts)
	}
	return block, builder.Build().GetBytes()
}

func (l *executionLoad) executeBlock(block *chain.Block, encoded []byte) {
	block.Parent = l.state.GetLastCommit().BlockID
	payload, err := l.state.DecodePayload(encoded)
	testutil.RequireNoError(l, err)
	payload.AdoptCommit(&chain.Commit{OutcomeCount: 1})
	_, outcomes, err := l.state.Execute(block.Seal(), payload)
	if err != nil || transfer.Outcome(outcomes[len(outcomes)-1]) != transfer.Applied {
		l.Fatalf("the last transfer of block %d was not applied: %v", block.Height, err)
	}
	payload.(*ledger.Payload).Release()
}

func readAnonymousKiB(tb testing.TB) (size int) {
	status, readErr := os.ReadFile("/proc/self/status")
	_, value, _ := strings.Cut(string(status), "RssAnon:")
	_, parseErr := fmt.Sscan(value, &size)
	testutil.RequireNoError(tb, errors.Join(readErr, parseErr))
	return size
}

func getCPUTime(tb testing.TB) time.Duration {
	var usage syscall.Rusage
	testutil.RequireNoError(tb, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// BenchmarkExecution decodes and executes one block per iteration, with flushes and without signature
// checks, once the replay set has its steady size. Run it with -benchtime 2048x.
func BenchmarkExecution(b *testing.B) {
	for _, rate := range []int{3000, 22_000, 65_000} {
		b.Run(fmt.Sprintf("rate=%d", rate), func(b *testing.B) {
			blockSize := rate / blocksPerSecond
			load := executionLoad{B: b, random: rand.New(rand.NewPCG(1, 2))}
			load.state = pooltest.OpenLedger(b, pooltest.NewNetwork(b, 1), nil, loadAccountCount)
			for range 32 * blocksPerSecond {
				load.executeBlock(load.buildBlock(blockSize))
			}
			var cpuTime, longestTime time.Duration
			payloadSize, maxAnonymousKiB := 0, 0
			for b.Loop() {
				block, encoded := load.buildBlock(blockSize)
				start, startCPUTime := time.Now(), getCPUTime(b)
				load.executeBlock(block, encoded)
				cpuTime, longestTime = cpuTime+getCPUTime(b)-startCPUTime, max(longestTime, time.Since(start))
				payloadSize, maxAnonymousKiB = payloadSize+len(encoded), max(maxAnonymousKiB, readAnonymousKiB(b))
			}
			var memory runtime.MemStats
			runtime.GC()
			runtime.ReadMemStats(&memory)
			transferCount := float64(b.N * blockSize)
			b.ReportMetric(0, "ns/op")
			b.ReportMetric(float64(cpuTime)/transferCount, "cpu-ns/transfer")
			b.ReportMetric(float64(payloadSize)/transferCount, "B/transfer")
			b.ReportMetric(longestTime.Seconds()*1000, "max-ms/block")
			b.ReportMetric(float64(memory.HeapAlloc)/(1<<20), "heap-MiB")
			b.ReportMetric(float64(maxAnonymousKiB)/(1<<10), "max-anonymous-MiB")
		})
	}
}
