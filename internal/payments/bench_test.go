package payments

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"runtime"
	"runtime/pprof"
	"slices"
	"testing"
	"time"

	"github.com/bulrush-network/bulrush/internal/payments/ledger"
	"github.com/bulrush-network/bulrush/internal/payments/mempool/pooltest"
	"github.com/bulrush-network/bulrush/internal/replica/executor"
	"github.com/bulrush-network/bulrush/internal/storage"
	"github.com/bulrush-network/bulrush/internal/storage/blockstore"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

// BenchmarkFollower measures what every validator does for every transfer, apart
// from the signature check: decoding, execution, the block store, the index, flushes
// and garbage collection. One operation is one block; run it with -benchtime 2100x.
// A CPU profile has the label phase=measured.
func BenchmarkFollower(b *testing.B) { measureFollower(b, false) }

// BenchmarkArchive is BenchmarkFollower with the account index and the samples.
func BenchmarkArchive(b *testing.B) { measureFollower(b, true) }

func measureFollower(b *testing.B, isArchive bool) {
	const blockSize = 1500
	for _, accountCount := range []int{1_000_000, 10_000_000} {
		b.Run(fmt.Sprintf("accounts=%dM", accountCount/1_000_000), func(b *testing.B) {
			network, verifier := pooltest.NewNetwork(b, 4), new(pooltest.Verifier)
			state := pooltest.OpenLedger(b, network, verifier, accountCount)
			payloads := pooltest.NewTraffic(accountCount).GeneratePayloads(b, state, b.N, blockSize)
			runtime.GC()
			pprof.SetGoroutineLabels(pprof.WithLabels(context.Background(), pprof.Labels("phase", "measured")))
			defer pprof.SetGoroutineLabels(context.Background())
			node := &testNode{tb: b, Service: New(Config{Network: network, Ledger: state, Verifier: verifier, FS: storage.OSFS{}, Directory: b.TempDir(), DiskCap: 8 << 30, Archive: isArchive})}
			store, err := executor.OpenStore(node.GetApplication(), blockstore.Config{
				FS: storage.OSFS{}, Directory: b.TempDir(), Network: network, DiskCap: 8 << 30, Observer: node.Service,
			})
			node.checkError(err)
			node.checkError(node.Start(store))
			defer node.closeNode()

			durations, startTime := make([]time.Duration, b.N), testutil.GetProcessTime(b)
			b.ReportAllocs()
			b.ResetTimer()
			for index, encoded := range payloads {
				start := time.Now()
				payload, err := state.ValidatePayload(encoded)
				node.checkError(err)
				height := node.appendPayload(payload).Height
				payload.(*ledger.Payload).Release()
				durations[index] = time.Since(start)
				node.checkError(node.transferIndex.WaitUntilCovered(b.Context(), height, height))
			}
			node.checkError(errors.Join(store.Sync(), state.Flush()))
			b.StopTimer()
			b.ReportMetric(float64(testutil.GetProcessTime(b)-startTime)/float64(b.N*blockSize), "cpu-ns/transfer")
			slices.Sort(durations)
			b.ReportMetric(float64(durations[b.N*99/100].Microseconds()), "p99-µs/block")
			sampleBytes := storage.MeasureDirectory(storage.OSFS{}, filepath.Join(node.config.Directory, sampleDirectory))
			b.ReportMetric(float64(sampleBytes)/float64(b.N*blockSize), "sample-B/transfer")
		})
	}
}
