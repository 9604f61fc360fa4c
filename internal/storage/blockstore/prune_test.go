package blockstore_test

import (
	"errors"
	"path/filepath"
	"testing"

	"github.com/bulrush-network/bulrush/internal/storage"
	"github.com/bulrush-network/bulrush/internal/storage/blockstore/blockstoretest"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

func requireUsageUnderCap(t *testing.T, node *blockstoretest.Node) {
	t.Helper()
	if node.RequireConsistent(t); node.FS.GetUsage() > node.DiskCap {
		t.Fatalf("usage at height %d is %d bytes, expected at most %d", node.GetHeight(), node.FS.GetUsage(), node.DiskCap)
	}
}

func TestOpenPrunesToALowerCapWithoutAnAppend(t *testing.T) {
	node := openNode(t, blockstoretest.Node{Chain: blockstoretest.NewChain(t, 4, 200, 200), DiskCap: 4 * smallDiskCap}, 200)
	if node.FS.GetUsage() < smallDiskCap*3/2 {
		t.Fatalf("usage is only %d bytes", node.FS.GetUsage())
	}
	node.DiskCap = smallDiskCap
	node.FS.Restart()
	testutil.RequireNoError(t, node.Open())
	requireUsageUnderCap(t, node)
}

func TestNodeThatSavesNoCheckpointPrunes(t *testing.T) {
	blocks := blockstoretest.NewChain(t, 4, 600, 200)
	blocks.Network.Parameters.EraRounds = blockstoretest.EraLength
	node := openNode(t, blockstoretest.Node{Chain: blocks, DiskCap: smallDiskCap}, 0)
	for range 600 {
		testutil.RequireNoError(t, node.AppendUncertified())
	}
	requireUsageUnderCap(t, node)
}

func TestSegmentsThatACopiedFileCoversArePruned(t *testing.T) {
	blocks := blockstoretest.NewChain(t, 4, 400, 200)
	source := openNode(t, blockstoretest.Node{Chain: blocks, Archive: true}, 200)
	node := openNode(t, blockstoretest.Node{Chain: blocks, DiskCap: smallDiskCap}, 200)
	node.FS.Restart()
	path := filepath.Join(blockstoretest.Directory, firstActiveName)
	testutil.RequireNoError(t, errors.Join(storage.WriteFile(node.FS, path, readBlockFile(t, source, firstActiveName)), node.Open()))
	testutil.RequireNoError(t, node.AppendUntil(400))
	requireUsageUnderCap(t, node)
}

func TestActiveFileThatIsRemovedFromARunningStoreIsWrittenAgain(t *testing.T) {
	for _, readsFirst := range []bool{false, true} {
		node := openNode(t, blockstoretest.Node{Chain: blockstoretest.NewChain(t, 4, 20, 200), DiskCap: smallDiskCap}, 2)
		testutil.RequireNoError(t, node.FS.Remove(filepath.Join(blockstoretest.Directory, firstActiveName)))
		if readsFirst {
			node.RequireConsistent(t)
		}
		testutil.RequireNoError(t, node.AppendUntil(20))
		if node.RequireConsistent(t); len(node.Store.ListGaps()) != 0 || node.Store.GetRepairCount() != 1 {
			t.Errorf("gaps are %s after %d repairs, expected none after 1", node.Store.ListGaps(), node.Store.GetRepairCount())
		}
	}
}

func TestOpenOnAFullDiskPrunesASegmentAboveTheOldestSnapshot(t *testing.T) {
	node := openNode(t, blockstoretest.Node{Chain: blockstoretest.NewChain(t, 4, 240, 1000), DiskCap: 128 * smallDiskCap}, 1)
	for names := []string{firstActiveName}; names[0] == firstActiveName; names, _ = node.FS.List(blockstoretest.Directory) {
		testutil.RequireNoError(t, node.AppendUntil(node.GetHeight()+blockstoretest.SnapshotInterval))
	}
	node.DiskCap = smallDiskCap
	for _, isFull := range []bool{false, true} {
		if node.FS.Restart(); isFull {
			node.FS.SetCapacity(node.FS.GetUsage())
		}
		testutil.RequireNoError(t, node.Open())
		if earliest := node.Store.GetEarliestHeight(); (earliest > 1) != isFull {
			t.Fatalf("earliest height is %d, with a full disk: %t", earliest, isFull)
		}
	}
	testutil.RequireNoError(t, node.AppendUntil(node.GetHeight()+1))
}
