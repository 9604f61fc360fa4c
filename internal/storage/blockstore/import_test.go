package blockstore_test

import (
	"errors"
	"path/filepath"
	"testing"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/storage"
	"github.com/bulrush-network/bulrush/internal/storage/blockstore/blockstoretest"
	"github.com/bulrush-network/bulrush/internal/testing/memfs"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

// copyAndReopen restarts node with content at name, which is relative to its store.
func copyAndReopen(t *testing.T, node *blockstoretest.Node, name string, content []byte) {
	t.Helper()
	node.FS.Restart()
	path := filepath.Join(blockstoretest.Directory, name)
	testutil.RequireNoError(t, errors.Join(node.FS.CreateDirectory(filepath.Dir(path)), storage.WriteFile(node.FS, path, content), node.Open()))
}

func requireBlocksThrough(t *testing.T, node *blockstoretest.Node, last chain.Height) {
	t.Helper()
	for height := last; height > 0; height-- {
		if record, err := node.Store.ReadRecord(height); err != nil || record.Commit != node.Chain.Records[height].Commit {
			t.Fatalf("block %d is missing or wrong: %v", height, err)
		}
	}
}

func TestImportOfAShorterActiveSegmentKeepsLaterBlocks(t *testing.T) {
	blocks := blockstoretest.NewChain(t, 4, 40, 200)
	source := openNode(t, blockstoretest.Node{Chain: blocks, Archive: true}, 15)
	node := openNode(t, blockstoretest.Node{Chain: blocks}, 33)
	copyAndReopen(t, node, "import/"+firstActiveName, readBlockFile(t, source, firstActiveName))
	if names, err := node.FS.List(blockstoretest.Directory + "/import"); err != nil || len(names) != 0 {
		t.Errorf("the import directory has %v with error %v, expected no file", names, err)
	}
	requireBlocksThrough(t, node, 33)
	testutil.RequireNoError(t, node.AppendUntil(40))
	requireBlocksThrough(t, node, 40)
}

func TestImportKeepsTheIntactBlocksOfTwoFilesWithOneName(t *testing.T) {
	blocks := blockstoretest.NewChain(t, 4, 20, 200)
	for _, ownQuarters := range []int{0, 2, 4} {
		for _, copiedQuarters := range []int{1, 2, 4} {
			if max(ownQuarters, copiedQuarters) != 4 {
				continue
			}
			node := openNode(t, blockstoretest.Node{Chain: blocks, DiskCap: smallDiskCap}, 20)
			names, err := node.FS.List(blockstoretest.Directory)
			testutil.RequireNoError(t, err)
			content := readBlockFile(t, node, names[0])
			testutil.RequireNoError(t, storage.WriteFile(node.FS, filepath.Join(blockstoretest.Directory, names[0]), content[:len(content)*ownQuarters/4]))
			copyAndReopen(t, node, "import/"+names[0], content[:len(content)*copiedQuarters/4])
			requireBlocksThrough(t, node, 20)
		}
	}
}

func TestTruncatedCopyHidesNoIntactBlock(t *testing.T) {
	blocks := blockstoretest.NewChain(t, 4, 60, 200)
	content := readBlockFile(t, openNode(t, blockstoretest.Node{Chain: blocks, Archive: true}, 32), firstActiveName)
	node := openNode(t, blockstoretest.Node{Chain: blocks, DiskCap: 2 * smallDiskCap}, 60)
	copyAndReopen(t, node, "0000000000000001-0000000000000020.blocks", content[:len(content)/8])
	if requireBlocksThrough(t, node, 60); node.Store.GetRepairCount() != 1 {
		t.Errorf("repair count is %d, expected 1", node.Store.GetRepairCount())
	}
}

func TestImportKeepsTheBlocksAfterADamagedFirstOne(t *testing.T) {
	blocks := blockstoretest.NewChain(t, 4, 20, 200)
	content := readBlockFile(t, openNode(t, blockstoretest.Node{Chain: blocks, Archive: true}, 20), firstActiveName)
	content[150] ^= 1
	node := openNode(t, blockstoretest.Node{Chain: blocks}, 2)
	copyAndReopen(t, node, "import/"+firstActiveName, content)
	requireBlocksThrough(t, node, 20)
}

func TestImportMergesACertificateOfABlockInAnotherFileAtTheFirstStart(t *testing.T) {
	blocks := blockstoretest.NewChain(t, 4, blockstoretest.EraLength, 1)
	for _, name := range []string{"import/certificate", "import/0000000000000006.active"} {
		fileSystem := memfs.New(1)
		testutil.RequireNoError(t, fileSystem.CreateDirectory("blocks/import"))
		blockstoretest.WriteVersion1File(t, fileSystem, blocks, "import/0000000000000001-0000000000000005.blocks", blockstoretest.EncodeBlockFrames(blocks.Records[1:6]...))
		blockstoretest.WriteVersion1File(t, fileSystem, blocks, name, blockstoretest.EncodeCertificateFrame(blocks, 5))
		if _, err := openStoreAtHeight(t, fileSystem, blocks, 9).FindCertificate(5, 1); err != nil {
			t.Errorf("the certificate in %s is not merged: %v", name, err)
		}
	}
}

func TestImportedCertificateSupersedesTheCertificateFile(t *testing.T) {
	blocks, fileSystem := blockstoretest.NewChain(t, 4, blockstoretest.EraLength, 1), memfs.New(1)
	blockstoretest.WriteBlocksBeforeAGap(t, fileSystem, blocks, nil)
	store := openStoreAtHeight(t, fileSystem, blocks, 4)
	testutil.RequireNoError(t, errors.Join(store.SetCertificate(blocks.BuildCertificate(4)), store.Close()))
	blockstoretest.ImportBlocks(t, fileSystem, blocks, 1)
	for _, ledgerHeight := range []int{4, 9} {
		if height := openStoreAtHeight(t, fileSystem, blocks, ledgerHeight).GetLatestCertificate().Commit.Height; height != 9 {
			t.Errorf("ledger height %d: the latest certificate has height %d, expected 9", ledgerHeight, height)
		}
	}
}
