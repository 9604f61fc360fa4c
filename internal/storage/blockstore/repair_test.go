package blockstore_test

import (
	"bytes"
	"errors"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/storage"
	"github.com/bulrush-network/bulrush/internal/storage/blockstore"
	"github.com/bulrush-network/bulrush/internal/storage/blockstore/blockstoretest"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

// openSegmentedArchive returns an archive with a sealed segment up to height 5, a gap, and an active one from 17 to 22.
func openSegmentedArchive(t *testing.T) (node, source *blockstoretest.Node) {
	blocks := blockstoretest.NewChain(t, 1, 30, 1)
	source = openNode(t, blockstoretest.Node{Chain: blocks}, 22)
	node = openNode(t, blockstoretest.Node{Chain: blocks, Archive: true}, 5)
	testutil.RequireNoError(t, errors.Join(restoreSnapshot(node, source), node.AppendUntil(22), node.Store.Sync()))
	return node, source
}

const sealedName, activeName = "0000000000000001-0000000000000005.blocks", "0000000000000011.active"

func cloneNode(t *testing.T, original *blockstoretest.Node) *blockstoretest.Node {
	node := *original
	node.FS = original.FS.Clone()
	testutil.RequireNoError(t, node.Open())
	return &node
}

func readBlockFile(t *testing.T, node *blockstoretest.Node, name string) []byte {
	content, err := storage.ReadFile(node.FS, filepath.Join(blockstoretest.Directory, name))
	testutil.RequireNoError(t, err)
	return content
}

// flipBit changes the file in place, so an open store sees the change.
func flipBit(t *testing.T, node *blockstoretest.Node, name string, offset int) {
	file, err := node.FS.Open(filepath.Join(blockstoretest.Directory, name))
	testutil.RequireNoError(t, err)
	_, err = file.WriteAt([]byte{readBlockFile(t, node, name)[offset] ^ 1<<(offset%8)}, int64(offset))
	testutil.RequireNoError(t, errors.Join(err, file.Sync(), file.Close()))
}

// countCorrectBlocks reads every commit, certificate and block, and fails on a wrong one.
func countCorrectBlocks(t *testing.T, node *blockstoretest.Node) (count int) {
	t.Helper()
	for _, held := range node.Store.ListRanges() {
		commits, _ := node.Store.ReadCommits(held.First, held.Last)
		for index, commit := range commits {
			if commit != node.Chain.Records[int(held.First)+index].Commit {
				t.Fatalf("commit %d is wrong", int(held.First)+index)
			}
		}
	}
	for height := chain.Height(1); height <= 22; height++ {
		certificate, err := node.Store.FindCertificate(height, 1)
		if err == nil && !bytes.Equal(certificate.Append(nil), node.Chain.BuildCertificate(certificate.Commit.Height).Append(nil)) {
			t.Fatalf("certificate for height %d is wrong", height)
		}
		record, err := node.Store.ReadRecord(height)
		if reflect.DeepEqual(record, node.Chain.Records[height]) {
			count++
		} else if !errors.Is(err, blockstore.ErrPruned) && !errors.Is(err, blockstore.ErrNotFound) {
			t.Fatalf("block %d is wrong, with error %v", height, err)
		}
	}
	return count
}

func TestChangedBitCostsAtMostOneBlock(t *testing.T) {
	const versionOffset, storedCount = 5, 11
	original, _ := openSegmentedArchive(t)
	for _, name := range []string{sealedName, activeName, "certificate", "checkpoint"} {
		lostCount := 0
		for offset := 0; offset < len(readBlockFile(t, original, name)); offset += 3 {
			node := cloneNode(t, original)
			flipBit(t, node, name, offset)
			// At a restart, a damaged last block is a torn write, which is no repair.
			restarts := offset%2 == 0 && offset != versionOffset
			if restarts {
				testutil.RequireNoError(t, node.Open())
			}
			count := countCorrectBlocks(t, node)
			if count < storedCount-1 || (count < storedCount && !restarts && node.Store.GetRepairCount() != 1) {
				t.Fatalf("%s, offset %d: %d blocks are left after %d repairs", name, offset, count, node.Store.GetRepairCount())
			}
			lostCount += storedCount - count
			testutil.RequireNoError(t, errors.Join(node.AppendUntil(30), fillGap(node)))
			node.RequireConsistent(t)
		}
		if (lostCount != 0) != strings.HasPrefix(name, "0") {
			t.Errorf("%s: %d changed bits cost a block", name, lostCount)
		}
	}
}

func TestRepairSurvivesACrashAtEveryOperation(t *testing.T) {
	original, _ := openSegmentedArchive(t)
	flipBit(t, original, sealedName, 900)
	for crashPoint, isComplete := 1, false; !isComplete; crashPoint++ {
		node := cloneNode(t, original)
		node.FS.CrashAt(crashPoint)
		for height := range chain.Height(6) {
			_, _ = node.Store.ReadRecord(height)
		}
		isComplete = node.FS.HasPendingFault()
		node.FS.Crash()
		testutil.RequireNoError(t, node.Open())
		if count := countCorrectBlocks(t, node); count != 10 || (isComplete && crashPoint < 10) {
			t.Fatalf("crash point %d: %d blocks are left, expected 10", crashPoint, count)
		}
	}
}

func TestFileThatIsRemovedFromARunningStoreBecomesAGap(t *testing.T) {
	node, _ := openSegmentedArchive(t)
	testutil.RequireNoError(t, node.FS.Remove(filepath.Join(blockstoretest.Directory, sealedName)))
	if count := countCorrectBlocks(t, node); count != 6 || node.Store.ListGaps().String() != "1 to 16" {
		t.Fatalf("%d blocks are left, and the gaps are %s", count, node.Store.ListGaps())
	}
}

func TestBlocksAboveALostLedgerAreKept(t *testing.T) {
	node, source := openSegmentedArchive(t)
	testutil.RequireNoError(t, errors.Join(storage.RemoveFiles(node.FS, "state"), node.Open()))
	if count := countCorrectBlocks(t, node); count != 11 || node.GetHeight() != 5 {
		t.Fatalf("store has %d blocks at height %d, expected 11 at height 5", count, node.GetHeight())
	}
	testutil.RequireNoError(t, errors.Join(restoreSnapshot(node, source), node.Open()))
	if ranges := node.Store.ListRanges().String(); ranges != "1 to 5, 17 to 22" {
		t.Fatalf("stored heights are %s", ranges)
	}
}

func TestLastBlocksAndThoseBeforeAGapKeepACertificate(t *testing.T) {
	node, _ := openSegmentedArchive(t)
	node.FS.Restart()
	testutil.RequireNoError(t, node.Open())
	for _, height := range []chain.Height{5, 22} {
		if certificate, err := node.Store.FindCertificate(height, 1); err != nil || certificate.Commit.Height != height {
			t.Errorf("height %d has certificate %v, with error %v", height, certificate, err)
		}
	}
}

func TestOverlappingSegmentOfAnotherNodeFillsAGap(t *testing.T) {
	node, source := openSegmentedArchive(t)
	const name = "0000000000000001.active"
	path := filepath.Join(blockstoretest.Directory, name)
	testutil.RequireNoError(t, errors.Join(storage.WriteFile(node.FS, path, readBlockFile(t, source, name)), node.Open()))
	testutil.RequireNoError(t, node.AppendUntil(30))
	node.RequireConsistent(t)
	if !slices.Equal(node.Store.ListRanges(), chain.HeightRanges{{First: 1, Last: 30}}) {
		t.Fatalf("stored heights are %s", node.Store.ListRanges())
	}
}

func TestRemovingADamagedLedgerRepairsTheNode(t *testing.T) {
	blocks := blockstoretest.NewChain(t, 1, 30, 1)
	for name, runDamagedNode := range map[string]func(*blockstoretest.Node) error{
		"replay of certified blocks": func(node *blockstoretest.Node) error {
			testutil.RequireNoError(t, node.AppendUntil(19))
			node.FaultyHeight = 18
			return node.Open()
		},
		"wrong results were stored": func(node *blockstoretest.Node) error {
			node.FaultyHeight = 18
			for range 3 {
				testutil.RequireNoError(t, node.AppendUncertified())
			}
			return node.Store.SaveCheckpoint(blocks.BuildCheckpoint(20))
		},
	} {
		node := openNode(t, blockstoretest.Node{Chain: blocks, Archive: true}, 17)
		if err := runDamagedNode(node); err == nil || !strings.Contains(err.Error(), blockstore.LedgerRepair) {
			t.Fatalf("%s: error is %v, expected it to name the repair", name, err)
		}
		node.FaultyHeight = 0
		testutil.RequireNoError(t, errors.Join(storage.RemoveFiles(node.FS, "state"), node.Open()))
		testutil.RequireNoError(t, node.AppendUntil(30))
		node.RequireConsistent(t)
		if gaps := node.Store.ListGaps(); len(gaps) != 0 {
			t.Errorf("%s: gaps are %s", name, gaps)
		}
	}
}

func TestSealedSegmentSuppliesTheLatestCertificate(t *testing.T) {
	node := openNode(t, blockstoretest.Node{Chain: blockstoretest.NewChain(t, 1, 30, 1), Archive: true}, 22)
	testutil.RequireNoError(t, node.Store.Sync())
	expectedHeight := node.Store.GetLatestCheckpoint().Block.Height
	getPath := func(name string) string { return filepath.Join(blockstoretest.Directory, name) }
	testutil.RequireNoError(t, errors.Join(
		node.FS.Remove(getPath("certificate")), node.FS.Remove(getPath("checkpoint")),
		// A repair leaves only sealed segments.
		node.FS.Rename(getPath("0000000000000001.active"), getPath("0000000000000001.active.damaged")),
	))
	latest := cloneNode(t, node).Store.GetLatestCertificate()
	if latest == nil || latest.Commit.Height != expectedHeight {
		t.Errorf("the latest certificate is %v, expected that of height %d", latest, expectedHeight)
	}
}
