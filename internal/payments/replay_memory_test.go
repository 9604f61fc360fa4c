package payments

import (
	"path/filepath"
	"runtime"
	"runtime/debug"
	"sync"
	"testing"

	"github.com/bulrush-network/bulrush/internal/payments/blockindex"
	"github.com/bulrush-network/bulrush/internal/payments/mempool/pooltest"
	"github.com/bulrush-network/bulrush/internal/payments/transfer"
	"github.com/bulrush-network/bulrush/internal/replica/executor"
	"github.com/bulrush-network/bulrush/internal/storage"
	"github.com/bulrush-network/bulrush/internal/storage/blockstore"
)

// heapSamplingFS measures the heap at each Open, which precedes every read of a block.
type heapSamplingFS struct {
	storage.FS
	mutex       sync.Mutex
	peakBytes   uint64
	sampleCount int
}

func readHeapBytes() uint64 {
	var stats runtime.MemStats
	runtime.ReadMemStats(&stats)
	return stats.HeapAlloc
}

func (f *heapSamplingFS) Open(path string) (storage.File, error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.peakBytes = max(f.peakBytes, readHeapBytes())
	f.sampleCount++
	return f.FS.Open(path)
}

func (f *heapSamplingFS) takeSamples() (peakBytes uint64, sampleCount int) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	peakBytes, sampleCount = f.peakBytes, f.sampleCount
	f.peakBytes, f.sampleCount = 0, 0
	return peakBytes, sampleCount
}

// On saturated cores, one garbage collection can last for much of a replay. The test disables the automatic ones instead.
func TestReplayLimitsTheHeapWithoutAutomaticCollections(t *testing.T) {
	const (
		blockCount = 100
		heapLimit  = 16 << 20
		// slackBytes covers one block per goroutine, and what the replay adds to the live heap.
		slackBytes = 64 << 20
	)
	node, transfers := newTestNode(t, false), make([]transfer.Transfer, testAccounts)
	for paymentID := range uint64(blockCount) {
		for sender := range transfers {
			transfers[sender] = pooltest.NewTransfer(sender, (sender+1)%testAccounts, 1, paymentID)
		}
		node.appendTransfers(transfers...)
	}
	node.closeNode()
	config, fileSystem := node.config, &heapSamplingFS{FS: node.fileSystem}
	config.Ledger = pooltest.OpenLedger(t, node.network, config.Verifier, testAccounts)
	config.Directory, config.ReplayHeapLimit = filepath.Join(indexDirectory, "rebuilt"), heapLimit
	node.Service = New(config)

	defer debug.SetGCPercent(debug.SetGCPercent(-1))
	checkHeapPeak := func(phase string, runPhase func()) {
		runtime.GC()
		liveBytes := readHeapBytes()
		runPhase()
		peakBytes, sampleCount := fileSystem.takeSamples()
		t.Logf("%s: the heap grew from %d to %d MiB", phase, liveBytes>>20, peakBytes>>20)
		if maxBytes := liveBytes + liveBytes/2 + slackBytes; peakBytes > maxBytes || sampleCount < blockCount/2 {
			t.Errorf("%s: the peak of %d samples is %d MiB, expected at least %d samples and at most %d MiB", phase, sampleCount, peakBytes>>20, blockCount/2, maxBytes>>20)
		}
	}
	var store *blockstore.Store
	checkHeapPeak("execution", func() {
		var err error
		store, err = executor.OpenStore(node.GetApplication(), blockstore.Config{FS: fileSystem, Directory: "/blocks", Network: node.network, DiskCap: 1 << 30})
		node.checkError(err)
	})
	checkHeapPeak("indexing", func() {
		node.checkError(node.Start(store))
		node.forEachIndex(func(index *blockindex.Index) { node.checkError(index.WaitUntilCovered(t.Context(), 1, blockCount)) })
	})
	if height := store.GetLastCommit().Height; height != blockCount {
		t.Errorf("the replay ended at height %d, expected %d", height, blockCount)
	}
}
