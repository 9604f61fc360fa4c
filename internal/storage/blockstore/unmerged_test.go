package blockstore_test

import (
	"context"
	"errors"
	"fmt"
	"testing"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/replica/executor"
	"github.com/bulrush-network/bulrush/internal/storage"
	"github.com/bulrush-network/bulrush/internal/storage/blockstore"
	"github.com/bulrush-network/bulrush/internal/storage/blockstore/blockstoretest"
	"github.com/bulrush-network/bulrush/internal/testing/memfs"
	"github.com/bulrush-network/bulrush/internal/testing/testkit"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

func TestRestoreWithholdsOnlyUnreportedBlocksWithoutACertificate(t *testing.T) {
	blocks := blockstoretest.NewChain(t, 4, 40, 200)
	source := openNode(t, blockstoretest.Node{Chain: blocks}, 40)
	for reportedHeight, expected := range map[chain.Height]string{0: "1 to 3", 5: "1 to 5", 14: "1 to 14"} {
		for crashIndex, hasCrashed := 1, true; hasCrashed; crashIndex++ {
			node := openNode(t, blockstoretest.Node{Chain: blocks, FS: memfs.New(uint64(crashIndex)), DiskCap: smallDiskCap}, 3)
			for node.GetHeight() < 14 {
				testutil.RequireNoError(t, node.AppendUncertified())
			}
			testutil.RequireNoError(t, node.Store.Sync())
			node.FS.CrashAt(crashIndex)
			if hasCrashed = restoreSnapshotAbove(node, source, reportedHeight) != nil; !hasCrashed {
				blockstoretest.RequireStoredHeights(t, node.Store, blocks, expected)
			}
			node.FS.Crash()
			if testutil.RequireNoError(t, node.Open()); !hasCrashed {
				blockstoretest.RequireStoredHeights(t, node.Store, blocks, expected)
			}
			// No crash loses a block, so those from 15 on suffice.
			if last := node.GetHeight(); last > 14 {
				testutil.RequireNoError(t, node.Store.Prepend(blocks.Records[15:last+1]))
			}
			blockstoretest.MergeDueFiles(t, node.Store)
			blockstoretest.RequireStoredHeights(t, node.Store, blocks, fmt.Sprint("1 to ", max(node.GetHeight(), 14)))
		}
	}
}

func TestUnprovenFileThatAnOperatorRemovedIsSkipped(t *testing.T) {
	blocks, fileSystem := blockstoretest.NewChain(t, 4, blockstoretest.EraLength, 1), memfs.New(1)
	blockstoretest.WriteVersion1File(t, fileSystem, blocks, "0000000000000005.unproven", blockstoretest.EncodeBlockFrames(blocks.Records[5]))
	store, err := openStore(fileSystem, blocks, blockstoretest.ExecuteBlocks(t, blocks, 9))
	testutil.RequireNoError(t, errors.Join(err, fileSystem.Remove("blocks/0000000000000005.unproven"), store.Prepend(blocks.Records[6:10])))
	blockstoretest.MergeDueFiles(t, store)
	blockstoretest.RequireStoredHeights(t, store, blocks, "6 to 9")
}

func TestCanceledMergeStopsBetweenTwoFiles(t *testing.T) {
	blocks := blockstoretest.NewChain(t, 4, blockstoretest.EraLength, 1)
	// The start checks each of the 4 files in the scans of the replay and of the merge, and in the merge.
	for allowedCheckCount := range 12 {
		fileSystem := memfs.New(1)
		for height := 1; height <= 4; height++ {
			blockstoretest.WriteVersion1File(t, fileSystem, blocks, fmt.Sprintf("%016x.unproven", height), blockstoretest.EncodeBlockFrames(blocks.Records[height]))
		}
		checkCount := 0
		_, err := executor.OpenStore(blockstoretest.ExecuteBlocks(t, blocks, 4), blockstore.Config{
			FS: fileSystem, Directory: "blocks", Network: blocks.Network, CheckCanceled: func() error {
				if checkCount++; checkCount > allowedCheckCount {
					return context.Canceled
				}
				return nil
			},
		})
		if !errors.Is(err, context.Canceled) || blockstoretest.CountUnprovenFiles(t, fileSystem) == 0 {
			t.Fatalf("OpenStore returned %v after %d checks, expected context.Canceled before the last merge", err, allowedCheckCount)
		}
		store, err := openStore(fileSystem, blocks, blockstoretest.ExecuteBlocks(t, blocks, 4))
		testutil.RequireNoError(t, err)
		blockstoretest.RequireStoredHeights(t, store, blocks, "1 to 4")
	}
}

// The node has lost its log and the blocks 15 to 17, so it may have reported the blocks 11 to 14.
func TestRestoreWithholdsNoBlockBelowAKnownCertificate(t *testing.T) {
	blocks := blockstoretest.NewChain(t, 4, 40, 1)
	source, node := openNode(t, blockstoretest.Node{Chain: blocks}, 40), openNode(t, blockstoretest.Node{Chain: blocks}, 10)
	for node.GetHeight() < 14 {
		testutil.RequireNoError(t, node.AppendUncertified())
	}
	testutil.RequireNoError(t, node.Store.Close())
	blockstoretest.WriteCertificateFile(t, node.FS, blocks, 17)
	testutil.RequireNoError(t, node.Open())
	testutil.RequireNoError(t, restoreSnapshotAbove(node, source, 0))
	blockstoretest.RequireStoredHeights(t, node.Store, blocks, "1 to 14")
}

func openStore(fileSystem storage.FS, blocks *blockstoretest.Chain, app *testkit.Application) (*blockstore.Store, error) {
	return executor.OpenStore(blockstoretest.GrowingState{Executor: app}, blockstore.Config{FS: fileSystem, Directory: "blocks", Network: blocks.Network, Verifier: testkit.Verifier{}})
}

func openStoreAtHeight(t *testing.T, fileSystem storage.FS, blocks *blockstoretest.Chain, ledgerHeight int) *blockstore.Store {
	t.Helper()
	store, err := openStore(fileSystem, blocks, blockstoretest.ExecuteBlocks(t, blocks, ledgerHeight))
	testutil.RequireNoError(t, err)
	return store
}
