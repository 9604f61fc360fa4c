package blockstore_test

import (
	"testing"

	"github.com/bulrush-network/bulrush/internal/storage"
	"github.com/bulrush-network/bulrush/internal/storage/blockstore"
	"github.com/bulrush-network/bulrush/internal/storage/blockstore/blockstoretest"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

func reopenStore(t *testing.T, node *blockstoretest.Node, config blockstore.Config) {
	t.Helper()
	testutil.RequireNoError(t, node.Store.Close())
	config.Directory, config.Network, config.State = blockstoretest.Directory, node.Chain.Network, node.App
	store, err := blockstore.Open(config)
	testutil.RequireNoError(t, err)
	testutil.RequireNoError(t, store.Close())
}

func TestOpenCountsUnopenedIndexesInProportionToTheBlocks(t *testing.T) {
	node := openNode(t, blockstoretest.Node{Chain: blockstoretest.NewChain(t, 4, 600, 200), DiskCap: 8 * smallDiskCap}, 600)
	diskCap := storage.MeasureDirectory(node.FS, blockstoretest.Directory)
	reopenStore(t, node, blockstore.Config{FS: node.FS, DiskCap: diskCap, UnopenedIndexBytes: diskCap})
	if size := storage.MeasureDirectory(node.FS, blockstoretest.Directory); size > diskCap/2 || size <= diskCap/4 {
		t.Errorf("the blocks have %d bytes, expected %d to %d", size, diskCap/4, diskCap/2)
	}
}

type closeCountingFS struct {
	storage.FS
	backgroundCloseCount int
}

type closeCountingFile struct {
	storage.File
	fileSystem *closeCountingFS
}

func (c *closeCountingFS) Open(path string) (storage.File, error) {
	file, err := c.FS.Open(path)
	return closeCountingFile{file, c}, err
}

func (f closeCountingFile) CloseInBackground() {
	f.fileSystem.backgroundCloseCount++
	f.File.CloseInBackground()
}

func TestOpenFreesPrunedSpaceSynchronously(t *testing.T) {
	node := openNode(t, blockstoretest.Node{Chain: blockstoretest.NewChain(t, 4, 600, 200), DiskCap: 4 * smallDiskCap}, 600)
	namesBefore, _ := node.FS.List(blockstoretest.Directory)
	fileSystem := &closeCountingFS{FS: node.FS}
	reopenStore(t, node, blockstore.Config{FS: fileSystem, DiskCap: 1})
	namesAfter, _ := node.FS.List(blockstoretest.Directory)
	if removedCount := len(namesBefore) - len(namesAfter); removedCount < 10 || fileSystem.backgroundCloseCount != 0 {
		t.Errorf("%d of %d removed files were closed in the background, expected none of at least 10", fileSystem.backgroundCloseCount, removedCount)
	}
}

func TestPruningManySegmentsLeavesFewDescriptorsOpen(t *testing.T) {
	node := openNode(t, blockstoretest.Node{Chain: blockstoretest.NewChain(t, 4, 600, 200), DiskCap: 4 * smallDiskCap}, 600)
	namesBefore, _ := node.FS.List(blockstoretest.Directory)
	fileSystem := &closeCountingFS{FS: node.FS}
	var reservedBytes int64
	testutil.RequireNoError(t, node.Store.Close())
	store, err := blockstore.Open(blockstore.Config{
		FS: fileSystem, Directory: blockstoretest.Directory, Network: node.Chain.Network, State: node.App,
		DiskCap: node.DiskCap, ReservedBytes: func() int64 { return reservedBytes },
	})
	testutil.RequireNoError(t, err)
	testutil.RequireNoError(t, store.FinishRecovery())
	reservedBytes = node.DiskCap
	testutil.RequireNoError(t, store.PruneToCap())
	namesAfter, _ := node.FS.List(blockstoretest.Directory)
	if removedCount := len(namesBefore) - len(namesAfter); removedCount < 10 || fileSystem.backgroundCloseCount > 4 {
		t.Errorf("%d of %d removed files were closed in the background, expected at most 4 of at least 10", fileSystem.backgroundCloseCount, removedCount)
	}
}
