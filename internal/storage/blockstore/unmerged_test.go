package blockstore_test

import (
	"context"
	"errors"
	"fmt"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/replica/executor"
	"github.com/bulrush-network/bulrush/internal/storage"
	"github.com/bulrush-network/bulrush/internal/storage/blockstore"
	"github.com/bulrush-network/bulrush/internal/storage/blockstore/blockstoretest"
	"github.com/bulrush-network/bulrush/internal/testing/memfs"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

func mergeDueFiles(t *testing.T, store *blockstore.Store) {
	t.Helper()
	for range 10 {
		wasDue, err := store.MergeDueFile()
		if testutil.RequireNoError(t, err); !wasDue {
			return
		}
	}
	t.Fatal("a file is still due after 10 merges")
}

// requireStoredHeights also compares each stored block with that of blocks.
func requireStoredHeights(t *testing.T, store *blockstore.Store, blocks *blockstoretest.Chain, expected string) {
	t.Helper()
	if ranges := store.ListRanges().String(); ranges != expected {
		t.Fatalf("stored heights are %s, expected %s", ranges, expected)
	}
	for _, held := range store.ListRanges() {
		for height := held.First; height <= held.Last; height++ {
			if record, err := store.ReadRecord(height); !reflect.DeepEqual(record, blocks.Records[height]) {
				t.Fatalf("block %d differs from the chain, with error %v", height, err)
			}
		}
	}
}

func countUnprovenFiles(t *testing.T, fileSystem storage.FS) int {
	names, err := fileSystem.List(blockstoretest.Directory)
	testutil.RequireNoError(t, err)
	return len(slices.DeleteFunc(names, func(name string) bool { return !strings.HasSuffix(name, ".unproven") }))
}

// writeBlocksBeforeAGap writes a segment of version 1 with the blocks 1 to 4, a certificate of block 3, and tail.
func writeBlocksBeforeAGap(t *testing.T, fileSystem storage.FS, blocks *blockstoretest.Chain, tail []*blockstore.Record) {
	writeVersion1Segment(t, fileSystem, blocks, 1, 4+len(tail),
		slices.Concat(encodeBlockFrames(blocks.Records[1:5]...), encodeCertificateFrame(blocks, 3), encodeBlockFrames(tail...)))
}

// A real block without a certificate and an adopted one with valid signatures differ only in what later proves them.
func TestUnanchoredBlocksBeforeAGapAreServedOnlyOnceProven(t *testing.T) {
	blocks := blockstoretest.NewChain(t, 4, blockstoretest.EraLength, 1)
	for name, test := range map[string]struct {
		tail     []*blockstore.Record
		expected string
	}{
		"real":    {blocks.Records[5:7], "1 to 9"},
		"adopted": {buildForkRecords(t, blocks, "signed", "successor"), "1 to 3, 7 to 9"},
	} {
		t.Run(name, func(t *testing.T) {
			for crashIndex, hasCrashed := 1, true; hasCrashed; crashIndex++ {
				fileSystem := memfs.New(uint64(crashIndex))
				writeBlocksBeforeAGap(t, fileSystem, blocks, test.tail)
				fileSystem.CrashAt(crashIndex)
				store, err := openUpgradedStore(fileSystem, blocks, executeBlocks(t, blocks, 9))
				if hasCrashed = err != nil; !hasCrashed && (crashIndex == 1 || store.GetRepairCount() != 0) {
					t.Fatalf("crash index %d had no effect, or %d repairs were counted", crashIndex, store.GetRepairCount())
				}
				fileSystem.Crash()
				store, err = openUpgradedStore(fileSystem, blocks, executeBlocks(t, blocks, 9))
				testutil.RequireNoError(t, err)
				requireStoredHeights(t, store, blocks, "1 to 3")
				if !store.OverlapsUnprovenBlocks(chain.HeightRange{First: 1, Last: 5}) || store.OverlapsUnprovenBlocks(chain.HeightRange{First: 1, Last: 3}) {
					t.Fatal("OverlapsUnprovenBlocks does not report the blocks 4 to 6")
				}
				testutil.RequireNoError(t, store.Prepend(blocks.Records[7:10]))
				mergeDueFiles(t, store)
				requireStoredHeights(t, store, blocks, test.expected)
				if _, last := store.GetGap(); last != 0 {
					testutil.RequireNoError(t, store.Prepend(blocks.Records[5:7]))
					testutil.RequireNoError(t, store.Close())
					store, err = openUpgradedStore(fileSystem, blocks, executeBlocks(t, blocks, 9))
					testutil.RequireNoError(t, err)
				}
				if requireStoredHeights(t, store, blocks, "1 to 9"); countUnprovenFiles(t, fileSystem) != 0 {
					t.Fatalf("crash index %d: an unproven file remains", crashIndex)
				}
			}
		})
	}
}

func TestRestoreWithholdsAnExecutedAdoptedBlock(t *testing.T) {
	blocks := blockstoretest.NewChain(t, 4, 40, 1)
	source, fork := openNode(t, blockstoretest.Node{Chain: blocks}, 40), buildForkRecords(t, blocks, "signed")
	node := &blockstoretest.Node{Chain: blocks, FS: memfs.New(1)}
	node.App = executeBlocks(t, &blockstoretest.Chain{Network: blocks.Network, Records: slices.Concat(blocks.Records[:5], fork)}, 5)
	writeBlocksBeforeAGap(t, node.FS, blocks, fork)
	var err error
	node.Store, err = openUpgradedStore(node.FS, blocks, node.App)
	testutil.RequireNoError(t, err)
	if ranges := node.Store.ListAnchoredRanges().String(); !node.Store.HasBlock(5) || ranges != "1 to 3" {
		t.Fatalf("anchored heights are %s, expected 1 to 3 below a stored block 5", ranges)
	}
	// An earlier release has logged the height of the adopted block.
	testutil.RequireNoError(t, restoreSnapshotAbove(node, source, 5))
	requireStoredHeights(t, node.Store, blocks, "1 to 3")
}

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
				requireStoredHeights(t, node.Store, blocks, expected)
			}
			node.FS.Crash()
			if testutil.RequireNoError(t, node.Open()); !hasCrashed {
				requireStoredHeights(t, node.Store, blocks, expected)
			}
			// No crash loses a block, so those from 15 on suffice.
			if last := node.GetHeight(); last > 14 {
				testutil.RequireNoError(t, node.Store.Prepend(blocks.Records[15:last+1]))
			}
			mergeDueFiles(t, node.Store)
			requireStoredHeights(t, node.Store, blocks, fmt.Sprint("1 to ", max(node.GetHeight(), 14)))
		}
	}
}

func TestUnprovenFileThatAnOperatorRemovedIsSkipped(t *testing.T) {
	blocks, fileSystem := blockstoretest.NewChain(t, 4, blockstoretest.EraLength, 1), memfs.New(1)
	writeVersion1File(t, fileSystem, blocks, "0000000000000005.unproven", encodeBlockFrame(blocks.Records[5]))
	store, err := openUpgradedStore(fileSystem, blocks, executeBlocks(t, blocks, 9))
	testutil.RequireNoError(t, errors.Join(err, fileSystem.Remove("blocks/0000000000000005.unproven"), store.Prepend(blocks.Records[6:10])))
	mergeDueFiles(t, store)
	requireStoredHeights(t, store, blocks, "6 to 9")
}

func TestCanceledMergeStopsBetweenTwoFiles(t *testing.T) {
	blocks := blockstoretest.NewChain(t, 4, blockstoretest.EraLength, 1)
	// The start checks each of the 4 files in the scans of the replay and of the merge, and in the merge.
	for allowedCheckCount := range 12 {
		fileSystem := memfs.New(1)
		for height := 1; height <= 4; height++ {
			writeVersion1File(t, fileSystem, blocks, fmt.Sprintf("%016x.unproven", height), encodeBlockFrame(blocks.Records[height]))
		}
		checkCount := 0
		_, err := executor.OpenStore(executeBlocks(t, blocks, 4), blockstore.Config{
			FS: fileSystem, Directory: "blocks", Network: blocks.Network, CheckCanceled: func() error {
				if checkCount++; checkCount > allowedCheckCount {
					return context.Canceled
				}
				return nil
			},
		})
		if !errors.Is(err, context.Canceled) || countUnprovenFiles(t, fileSystem) == 0 {
			t.Fatalf("OpenStore returned %v after %d checks, expected context.Canceled before the last merge", err, allowedCheckCount)
		}
		store, err := openUpgradedStore(fileSystem, blocks, executeBlocks(t, blocks, 4))
		testutil.RequireNoError(t, err)
		requireStoredHeights(t, store, blocks, "1 to 4")
	}
}

func TestKnownIssueUpgradeWithholdsARealBlockWithoutAProof(t *testing.T) {
	blocks, fileSystem := blockstoretest.NewChain(t, 4, blockstoretest.EraLength, 1), memfs.New(1)
	writeBlocksBeforeAGap(t, fileSystem, blocks, nil)
	store, err := openUpgradedStore(fileSystem, blocks, executeBlocks(t, blocks, 9))
	testutil.RequireNoError(t, err)
	testutil.ExpectFailure(t, "a real block without a certificate is indistinguishable from an adopted one", func() error {
		_, err := store.ReadRecord(4)
		return err
	})
}

// The node has lost its log and the blocks 15 to 17, so it may have reported the blocks 11 to 14.
func TestRestoreWithholdsNoBlockBelowAKnownCertificate(t *testing.T) {
	blocks := blockstoretest.NewChain(t, 4, 40, 1)
	source, node := openNode(t, blockstoretest.Node{Chain: blocks}, 40), openNode(t, blockstoretest.Node{Chain: blocks}, 10)
	for node.GetHeight() < 14 {
		testutil.RequireNoError(t, node.AppendUncertified())
	}
	testutil.RequireNoError(t, node.Store.Close())
	writeCertificateFile(t, node.FS, blocks, 17)
	testutil.RequireNoError(t, node.Open())
	testutil.RequireNoError(t, restoreSnapshotAbove(node, source, 0))
	requireStoredHeights(t, node.Store, blocks, "1 to 14")
}
