//go:build linux

package ledger_test

import (
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"runtime"
	"runtime/metrics"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/payments/ledger"
	"github.com/bulrush-network/bulrush/internal/payments/mempool/pooltest"
	"github.com/bulrush-network/bulrush/internal/payments/transfer"
	"github.com/bulrush-network/bulrush/internal/replica/application"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
	"github.com/bulrush-network/bulrush/types"
)

// executionLoad has senders and recipients with a Zipf distribution, and the clients' default expiry.
// Half of the transfers have a reference of 16 bytes.
type executionLoad struct {
	accountCount, blockSize, blocksPerSecond int
	// ledgerCount ledgers execute each block in turn, like validators that share a core and its caches.
	ledgerCount int
}

type executionRun struct {
	*testing.B
	executionLoad
	ledgers []*ledger.Ledger
	random  *rand.Rand
	last    chain.Block
	// pending has the speculated payload of each ledger.
	pending []application.Payload
	// serialTime is the wall time in Speculate and Execute.
	serialTime time.Duration
}

func (r *executionRun) drawAccount() ledger.AccountIndex {
	rank := uint64(math.Pow(float64(r.accountCount), r.random.Float64()))
	return ledger.AccountIndex(rank * 7919 % uint64(r.accountCount))
}

func (r *executionRun) buildBlock() (*chain.Block, []byte) {
	block := &chain.Block{Rules: chain.LatestRulesVersion, Height: r.last.Height + 1, Parent: r.last.ID}
	block.Time = chain.Timestamp(1_800_000_000_000 + int(block.Height)*1000/r.blocksPerSecond)
	builder := r.ledgers[0].NewPayloadBuilder(chain.MaxPayloadLimit, r.blockSize)
	reference, err := types.NewReference("invoice 20270109")
	testutil.RequireNoError(r, err)
	for index := range r.blockSize {
		accounts := ledger.TransferAccounts{SenderIndex: r.drawAccount(), RecipientIndex: r.drawAccount()}
		added := transfer.Transfer{Amount: 1, PaymentID: r.random.Uint64(), ExpiresAt: block.Time.ToSeconds() + 30, MaxFee: 1}
		if r.random.IntN(2) == 0 {
			added.Reference = reference
		}
		if !builder.AddWithAccounts(&added, chain.Hash{}, accounts) {
			r.Fatalf("transfer %d does not fit in the payload", index)
		}
	}
	payload := builder.Build()
	defer payload.Release()
	return block.Seal(), payload.GetBytes()
}

// processBlock lets each ledger speculate block and then execute its parent.
func (r *executionRun) processBlock(block *chain.Block, encoded []byte) {
	for index, state := range r.ledgers {
		payload, err := state.DecodePayload(encoded)
		testutil.RequireNoError(r, err)
		payload.AdoptCommit(&chain.Commit{OutcomeCount: 1})
		start := time.Now()
		_, _, err = state.Speculate(block, payload)
		testutil.RequireNoError(r, err)
		if parent := r.pending[index]; parent != nil {
			_, outcomes, err := state.Execute(&r.last, parent)
			if err != nil || transfer.Outcome(outcomes[len(outcomes)-1]) != transfer.Applied {
				r.Fatalf("the last transfer of block %d was not applied: %v", r.last.Height, err)
			}
			parent.(*ledger.Payload).Release()
		}
		r.pending[index], r.serialTime = payload, r.serialTime+time.Since(start)
	}
	r.last = *block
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

func getAllocatedBytes() uint64 {
	samples := []metrics.Sample{{Name: "/gc/heap/allocs:bytes"}}
	metrics.Read(samples)
	return samples[0].Value.Uint64()
}

// BenchmarkExecution decodes, speculates and executes one block per iteration, with flushes and without
// signature checks, once the replay set has its steady size. The times per block omit
// the idle time, in which flushes run. Run it with -benchtime 1024x -cpu 1.
func BenchmarkExecution(b *testing.B) {
	for _, load := range []executionLoad{
		{1e6, 300, 10, 1}, {1e6, 1500, 15, 1}, {1e6, 4000, 16, 1}, {1e7, 300, 10, 1}, {1e7, 1500, 15, 1}, {1e7, 4000, 16, 1},
		{1e6, 300, 10, 5}, {1e6, 1500, 15, 5}, {8e6, 3000, 5, 5}, {1e6, 16_000, 25, 1}, {1e8, 400, 25, 1},
	} {
		b.Run(fmt.Sprintf("accounts=%dM/block=%d/ledgers=%d", load.accountCount/1e6, load.blockSize, load.ledgerCount), load.runBenchmark)
	}
}

func (l executionLoad) runBenchmark(b *testing.B) {
	r := executionRun{B: b, executionLoad: l, random: rand.New(rand.NewPCG(1, 2)), pending: make([]application.Payload, l.ledgerCount)}
	for range l.ledgerCount {
		network := pooltest.NewNetwork(b, 1)
		network.Parameters.MaxPayloadBytes, network.Parameters.ReplayCapacity = chain.MaxPayloadLimit, 1<<24
		r.ledgers = append(r.ledgers, pooltest.OpenLedger(b, network, nil, l.accountCount))
	}
	r.last.ID = r.ledgers[0].GetLastCommit().BlockID
	for range 32 * l.blocksPerSecond {
		r.processBlock(r.buildBlock())
	}
	var cpuTimes []time.Duration
	var totalTime time.Duration
	var allocatedBytes uint64
	maxAnonymousKiB, startStats := 0, r.ledgers[0].GetStats()
	r.serialTime = 0
	for b.Loop() {
		block, encoded := r.buildBlock()
		startBytes, startTime := getAllocatedBytes(), getCPUTime(b)
		r.processBlock(block, encoded)
		cpuTimes = append(cpuTimes, getCPUTime(b)-startTime)
		// A round has idle time, in which the flushes do the work that the block has released.
		time.Sleep(time.Duration(l.blockSize*l.ledgerCount) * 2 * time.Microsecond)
		totalTime, allocatedBytes = totalTime+getCPUTime(b)-startTime, allocatedBytes+getAllocatedBytes()-startBytes
		maxAnonymousKiB = max(maxAnonymousKiB, readAnonymousKiB(b))
	}
	var memory runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&memory)
	slices.Sort(cpuTimes)
	ledgerCount := float64(l.ledgerCount)
	transferCount := float64(b.N*l.blockSize) * ledgerCount
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(float64(totalTime)/transferCount, "cpu-ns/transfer")
	b.ReportMetric(float64(r.serialTime)/transferCount, "serial-ns/transfer")
	b.ReportMetric(float64(r.ledgers[0].GetStats().FlushedBytes-startStats.FlushedBytes)*ledgerCount/transferCount, "written-B/transfer")
	b.ReportMetric(float64(allocatedBytes)/transferCount, "allocated-B/transfer")
	for unit, index := range map[string]int{"p50-ms/block": b.N / 2, "p99-ms/block": b.N * 99 / 100, "max-ms/block": b.N - 1} {
		b.ReportMetric(cpuTimes[index].Seconds()*1000/ledgerCount, unit)
	}
	b.ReportMetric(float64(memory.HeapAlloc)/(1<<20)/ledgerCount, "heap-MiB")
	b.ReportMetric(float64(maxAnonymousKiB)/(1<<10)/ledgerCount, "max-anonymous-MiB")
}
