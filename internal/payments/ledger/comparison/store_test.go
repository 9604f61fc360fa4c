//go:build linux

package comparison

import (
	"flag"
	"fmt"
	"runtime"
	"slices"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

var (
	blockSize = flag.Int("block-size", 150, "transfers per block; 150 is 3,000/s in rounds of 50 ms")
	// cacheBytesPerAccount is about a third of the files of each store.
	cacheBytesPerAccount = flag.Int("cache-bytes", 20, "page cache per account, for cache=bounded")
)

// preparedBlockCount is the number of blocks that are generated at once.
const preparedBlockCount = 256

var accountCounts = []int{1_000_000, 10_000_000, 100_000_000}

type account struct{ balance, entryCount uint64 }

type store interface {
	// prepareBlock does the unmeasured work for a block and returns the measured work.
	prepareBlock(payments []payment) (executeBlock func())
	getAccount(address chain.PublicKey) account
	flushChanges()
	closeStore()
}

type storeOpener func(tb testing.TB, directory string, accountCount int, isNew bool) store

// runStoreBenchmarks executes one block per operation, and flushes at the end.
func runStoreBenchmarks(b *testing.B, openStore storeOpener) {
	for _, accountCount := range accountCounts {
		for _, cache := range []string{"warm", "bounded"} {
			b.Run(fmt.Sprintf("accounts=%dM/cache=%s", accountCount/1_000_000, cache), func(b *testing.B) {
				if b.N > 1 { // The first run only calibrates.
					measureStore(b, openStore, accountCount, cache == "bounded")
				}
			})
		}
	}
}

func measureStore(b *testing.B, openStore storeOpener, accountCount int, isCacheBounded bool) {
	directory, start := b.TempDir(), testutil.GetProcessTime(b)
	openStore(b, directory, accountCount, true).closeStore()
	createTime := testutil.GetProcessTime(b) - start
	measured, payments := openStore(b, directory, accountCount, false), newTraffic(accountCount)
	var cache *boundedCache
	if isCacheBounded {
		cache = newBoundedCache(b, directory, accountCount**cacheBytesPerAccount)
	}
	executeBlocks(b, measured, payments, cache)
	measured.closeStore()

	openStart := time.Now()
	measured = openStore(b, directory, accountCount, false)
	defer measured.closeStore()
	b.ReportMetric(float64(time.Since(openStart).Microseconds())/1000, "reopen-ms")
	b.ReportMetric(createTime.Seconds(), "create-cpu-s")
	for range 1000 {
		number := payments.drawAccount()
		if count := measured.getAccount(getAddress(number)).entryCount; count != uint64(payments.entryCounts[number]) {
			b.Fatalf("account %d has %d entries, expected %d", number, count, payments.entryCounts[number])
		}
	}
}

// executeBlocks reports the resources of all threads, apart from generation and eviction.
func executeBlocks(b *testing.B, measured store, payments *traffic, cache *boundedCache) {
	var unmeasuredTime, executionTime time.Duration
	runUnmeasured := func(work func()) {
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		start := getUsage(b, unix.RUSAGE_THREAD)
		work()
		unmeasuredTime += getUsage(b, unix.RUSAGE_THREAD).cpuTime - start.cpuTime
	}
	durations := make([]time.Duration, 0, b.N)
	runtime.GC()
	start := getUsage(b, unix.RUSAGE_SELF)
	for len(durations) < b.N {
		blocks := make([]func(), min(preparedBlockCount, b.N-len(durations)))
		runUnmeasured(func() {
			for index := range blocks {
				blocks[index] = measured.prepareBlock(payments.generatePayments(*blockSize))
			}
		})
		for _, executeBlock := range blocks {
			blockStart := time.Now()
			executeBlock()
			durations = append(durations, time.Since(blockStart))
			executionTime += durations[len(durations)-1]
			if cache != nil {
				runUnmeasured(cache.evictIfFull)
			}
		}
	}
	measured.flushChanges()
	end, transferCount := getUsage(b, unix.RUSAGE_SELF), float64(b.N**blockSize)
	slices.Sort(durations)
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(float64(end.cpuTime-start.cpuTime-unmeasuredTime)/transferCount, "cpu-ns/transfer")
	b.ReportMetric(float64(durations[b.N/2])/float64(*blockSize), "median-ns/transfer")
	b.ReportMetric(float64(executionTime)/transferCount, "wall-ns/transfer")
	b.ReportMetric(float64(end.writtenBytes-start.writtenBytes)/transferCount, "written-B/transfer")
	b.ReportMetric(float64(end.readBytes-start.readBytes)/transferCount, "read-B/transfer")
}
