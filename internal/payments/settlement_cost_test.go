package payments

import (
	"context"
	"fmt"
	"log/slog"
	"path/filepath"
	"reflect"
	"sync"
	"testing"
	"testing/synctest"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/payments/chunkstore"
	"github.com/bulrush-network/bulrush/internal/payments/expiry"
	"github.com/bulrush-network/bulrush/internal/payments/mempool/pooltest"
	"github.com/bulrush-network/bulrush/internal/payments/transfer"
	"github.com/bulrush-network/bulrush/internal/rpc/api"
	"github.com/bulrush-network/bulrush/internal/storage"
	"github.com/bulrush-network/bulrush/internal/testing/memfs"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

// gatedFS blocks the reads of its opened files while its gate is closed. Open must not block, since the store holds its lock then.
type gatedFS struct {
	*memfs.CountingFS
	mutex sync.Mutex
	gate  chan struct{}
}

type gatedFile struct {
	storage.File
	fileSystem *gatedFS
}

func (g *gatedFS) Open(path string) (storage.File, error) {
	file, err := g.CountingFS.Open(path)
	if err != nil {
		return nil, err
	}
	return gatedFile{file, g}, nil
}

func (f gatedFile) ReadAt(buffer []byte, offset int64) (int, error) {
	f.fileSystem.mutex.Lock()
	gate := f.fileSystem.gate
	f.fileSystem.mutex.Unlock()
	if gate != nil {
		<-gate
	}
	return f.File.ReadAt(buffer, offset)
}

// closeGate returns the function that opens it.
func (g *gatedFS) closeGate() func() {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	gate := make(chan struct{})
	g.gate = gate
	return sync.OnceFunc(func() { close(gate) })
}

// newGatedNode returns a started node whose block store reads through the second result.
func newGatedNode(t *testing.T) (*testNode, *gatedFS) {
	node := newStartedNode(t)
	blockFS := &gatedFS{CountingFS: memfs.NewCountingFS(node.fileSystem)}
	node.blockFS = blockFS
	node.restartNode()
	return node, blockFS
}

func (n *testNode) deleteSeals() {
	n.checkError(storage.RemoveFiles(n.fileSystem, filepath.Join(indexDirectory, "seals")))
}

func (n *testNode) clearLoadedBlocks() {
	synctest.Wait()
	n.loadedBlocks.mutex.Lock()
	defer n.loadedBlocks.mutex.Unlock()
	n.loadedBlocks.byHeight, n.loadedBlocks.order, n.loadedBlocks.size = nil, nil, 0
}

func (n *testNode) waitForTransferIndex() {
	n.checkError(n.transferIndex.WaitUntilCovered(context.Background(), 1, n.store.GetLastCommit().Height))
}

func TestLateTransfersReadNoBlock(t *testing.T) {
	testutil.RunInBubble(t, func(t *testing.T) {
		node, blockFS := newGatedNode(t)
		final := pooltest.NewFirstTransfers(1, 2*minRecordedOutcomes+3)
		ordered := node.appendTransfers(final...)
		block := node.recentBlocks.getBlock(ordered.Height)
		node.forgetExpiry()
		node.waitForTransferIndex()
		node.clearLoadedBlocks()
		readBytes := blockFS.MeasureReads(func() {
			pending := node.submitTransfers(33, final...)
			for range final {
				result := pending.expectResult(api.StatusFinal, "")
				expected := block.buildResult(uint32(result.RequestIndex), true)
				if expected.RequestIndex, expected.Threshold = result.RequestIndex, 33; !reflect.DeepEqual(result, expected) {
					t.Fatalf("the result is %+v, expected %+v", result, expected)
				}
			}
			result, err := node.LookupTransfer(t.Context(), pooltest.GetID(final[70]), 33, true)
			node.checkError(err)
			checkInclusion(t, result)
			node.submitTransfers(33, pooltest.NewTransfer(1, 3, 5, 1)).expectResult(api.StatusExpired, "")
		})
		if readBytes != 0 {
			t.Errorf("the results read %d bytes of blocks, expected none", readBytes)
		}
	})
}

func TestRebuildOfASealDelaysNoOtherTransfer(t *testing.T) {
	testutil.RunInBubble(t, func(t *testing.T) {
		node, blockFS := newGatedNode(t)
		node.forgetExpiry()
		node.deleteSeals()
		late, payment := pooltest.NewTransfer(1, 3, 5, 1), pooltest.NewTransfer(1, 3, 5, 2)
		payment.ExpiresAt = node.store.GetLastCommit().Time.ToSeconds() + 30
		payment = pooltest.SignTransfer(payment)
		node.waitForTransferIndex()
		node.expiryProver.PrecedesStoredBlocks(transfer.Key{})
		openGate := blockFS.closeGate()
		defer openGate()

		// All use one connection. A sender without an account needs no seal.
		pendingLate := node.submitTransfers(33, late)
		synctest.Wait()
		node.submitTransfers(33, pooltest.NewTransfer(testAccounts+1, 3, 5, 1)).expectResult(api.StatusExpired, "")
		pendingPayment := node.submitTransfers(33, payment)
		node.appendOwnBlock()
		node.reportFinal(33)
		pendingPayment.expectResult(api.StatusFinal, "")
		node.submitTransfers(33, payment).expectResult(api.StatusFinal, "")
		if synctest.Wait(); len(pendingLate.results) != 0 {
			t.Fatal("the late transfer has a result, although its rebuild cannot read a block")
		}
		openGate()
		pendingLate.expectResult(api.StatusExpired, "")
	})
}

func TestSealsCountTowardTheDiskCapAndArePrunedWithTheirBlocks(t *testing.T) {
	testutil.RunInBubble(t, func(t *testing.T) {
		node := newStartedNode(t)
		node.appendTransfers(pooltest.NewFirstTransfers(1, minRecordedOutcomes)...)
		for second := range uint64(40) {
			node.appendBlockAt(pooltest.Expiry + second)
		}
		measureFiles := func() int64 {
			return storage.MeasureDirectory(node.fileSystem, indexDirectory+"/seals") + storage.MeasureDirectory(node.fileSystem, indexDirectory+"/outcomes")
		}
		if size := measureFiles(); size < 2*32*minRecordedOutcomes || node.GetDiskUsage() != size || node.MeasureIndexFiles() != size {
			t.Fatalf("the files have %d bytes, but the service reports %d and %d", size, node.GetDiskUsage(), node.MeasureIndexFiles())
		}
		last := node.store.GetLastCommit()
		node.checkError(node.store.ContinueFrom(last))
		node.checkError(node.fileSystem.Remove(fmt.Sprintf("/blocks/%016x-%016x.blocks", 1, last.Height)))
		if _, err := node.store.ReadRecord(1); err == nil {
			t.Fatal("the deleted block is readable")
		}
		node.notifyIndexes()
		// The transfer index may have written a segment, which stays until a later block is stored.
		synctest.Wait()
		if usage := node.GetDiskUsage() - node.transferIndex.GetStats().DiskBytes; measureFiles() != 0 || usage != 0 {
			t.Errorf("%d bytes of files and %d of usage remain without their blocks", measureFiles(), usage)
		}
	})
}

func TestSettlementQueueLeavesSpaceForOtherClients(t *testing.T) {
	queue := newSettlementQueue(func(ctx context.Context, _ settlementLane, _ []*settlement) { <-ctx.Done() })
	defer queue.stopWorkers()
	pushSettlements := func(client, connection uint64, count int) int {
		return count - len(queue.pushSettlements(settlementLane{connectionID: api.BuildConnectionID(client, connection)}, nil, make([]*settlement, count)))
	}
	const connectionCount = 32
	floodCount := 0
	for connection := range uint64(connectionCount) {
		floodCount += pushSettlements(1, connection, api.MaxSubmitCount)
	}
	if limit := maxQueuedSettlements/2 + connectionCount*maxSettlementBatch; floodCount > limit {
		t.Errorf("one client has queued %d settlements, expected at most %d", floodCount, limit)
	}
	if count := pushSettlements(2, 0, api.MaxSubmitCount); count != api.MaxSubmitCount {
		t.Errorf("another client has queued %d settlements, expected %d", count, api.MaxSubmitCount)
	}
}

func FuzzDecodeOutcomeChunk(f *testing.F) {
	block := &orderedBlock{ids: make([]chain.Hash, 70), outcomes: make([]transfer.Outcome, 70)}
	var tree transfer.Tree
	tree.Rebuild(block.ids, block.outcomes)
	f.Add(buildOutcomeRecord(block, &tree).AppendChunk(nil, 1))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		if chunk, err := decodeOutcomeChunk(encoded); err == nil && 33*len(chunk.ids)+32*len(chunk.path)+2 != len(encoded) {
			t.Errorf("%d bytes decode to %d ids and a path of %d hashes", len(encoded), len(chunk.ids), len(chunk.path))
		}
	})
}

// BenchmarkResendFinalTransfer looks up transfers of blocks of 8,192, which no cache holds.
func BenchmarkResendFinalTransfer(b *testing.B) {
	const blockCount, blockSize = 40, 8192
	for _, name := range []string{"record", "block"} {
		b.Run(name, func(b *testing.B) {
			node := newStartedNode(b)
			node.outcomeStore = chunkstore.Open(chunkstore.Config{FS: storage.OSFS{}, Directory: b.TempDir(), MaxFileBytes: maxChunkFileBytes, Logger: node.config.Logger})
			if name == "block" {
				node.outcomeStore.Close()
			}
			var ids []chain.Hash
			for block := range blockCount {
				transfers := make([]transfer.Transfer, blockSize)
				for index := range transfers {
					transfers[index] = pooltest.NewTransfer(1+index%(testAccounts-1), 0, 1, uint64(block*blockSize+index))
				}
				node.appendTransfers(transfers...)
				ids = append(ids, pooltest.GetID(transfers[block*200]))
			}
			node.reportFinal(33)
			node.waitForTransferIndex()
			for index := 0; b.Loop(); index++ {
				_, err := node.LookupTransfer(b.Context(), ids[index%(blockCount-minCachedBlocks)], 33, true)
				node.checkError(err)
			}
		})
	}
}

// BenchmarkStoreRecords measures what the executing goroutine spends on the two records of a transfer, and their size.
func BenchmarkStoreRecords(b *testing.B) {
	const blockSize = 1500
	block := &orderedBlock{ids: make([]chain.Hash, blockSize), outcomes: make([]transfer.Outcome, blockSize)}
	var tree transfer.Tree
	tree.Rebuild(block.ids, block.outcomes)
	seal := transfer.BuildSeal(chain.Hash{}, transfer.Segment{Keys: make([]transfer.Key, 10*blockSize)})
	for name, buildRecord := range map[string]func() (*chunkstore.Record, int){
		"outcomes": func() (*chunkstore.Record, int) { return buildOutcomeRecord(block, &tree), blockSize },
		"seal": func() (*chunkstore.Record, int) {
			return expiry.BuildRecord(seal, &block.header.Commit), len(seal.Keys)
		},
	} {
		b.Run(name, func(b *testing.B) {
			store := chunkstore.Open(chunkstore.Config{FS: storage.OSFS{}, Directory: b.TempDir(), MaxFileBytes: maxChunkFileBytes, Logger: slog.Default()})
			defer store.Close()
			transferCount := 0
			for b.Loop() {
				block.header.Commit.Height++
				record, count := buildRecord()
				store.AppendRecord(record)
				transferCount += count
			}
			b.ReportMetric(float64(b.Elapsed())/float64(transferCount), "ns/transfer")
			b.ReportMetric(float64(store.GetDiskUsage())/float64(transferCount), "disk-bytes/transfer")
		})
	}
}
