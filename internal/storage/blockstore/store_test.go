package blockstore_test

import (
	"errors"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/replica/executor"
	"github.com/bulrush-network/bulrush/internal/storage/blockstore"
	"github.com/bulrush-network/bulrush/internal/storage/blockstore/blockstoretest"
	"github.com/bulrush-network/bulrush/internal/testing/memfs"
	"github.com/bulrush-network/bulrush/internal/testing/testkit"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

// smallDiskCap gives segments of 2 KiB, or about 4 blocks with 200 bytes of padding.
const smallDiskCap = 64 << 10

func openNode(t testing.TB, node blockstoretest.Node, height chain.Height) *blockstoretest.Node {
	t.Helper()
	if node.FS == nil {
		node.FS = memfs.New(1)
	}
	testutil.RequireNoError(t, node.Open())
	testutil.RequireNoError(t, node.AppendUntil(height))
	return &node
}

// restoreSnapshot replaces the state of node by the latest snapshot of source.
func restoreSnapshot(node, source *blockstoretest.Node) error {
	return restoreSnapshotAbove(node, source, node.GetHeight())
}

// restoreSnapshotAbove is restoreSnapshot in a node that has reported the blocks up to reportedHeight.
func restoreSnapshotAbove(node, source *blockstoretest.Node, reportedHeight chain.Height) error {
	commit := source.Store.GetLastCommit()
	manifest, err := source.App.ReadSnapshotManifest(commit.SnapshotHeight)
	if err != nil {
		return err
	}
	restorer, err := node.App.BeginRestore(commit.SnapshotHeight, commit.SnapshotRoot, manifest)
	if err != nil {
		return err
	}
	for _, index := range restorer.ListMissingChunks() {
		chunk, err := source.App.ReadSnapshotChunk(commit.SnapshotHeight, index, 0)
		if err = errors.Join(err, restorer.WriteChunk(index, chunk)); err != nil {
			return err
		}
	}
	return executor.New(node.App, node.Store).FinishRestore(restorer, reportedHeight)
}

// fillGap prepends the missing blocks, seven at a time.
func fillGap(node *blockstoretest.Node) error {
	for first, last := node.Store.GetGap(); first <= last; first, last = node.Store.GetGap() {
		if err := node.Store.Prepend(node.Chain.Records[max(first, max(last, 7)-6):last+1], node.Chain.BuildCertificate(last)); err != nil {
			return err
		}
	}
	return nil
}

func TestPruningKeepsTheDiskUnderItsCap(t *testing.T) {
	node := openNode(t, blockstoretest.Node{Chain: blockstoretest.NewChain(t, 4, 600, 200), DiskCap: smallDiskCap}, 0)
	for height := chain.Height(1); height <= 600; height++ {
		testutil.RequireNoError(t, node.AppendUntil(height))
		if usage := node.FS.GetUsage(); usage > smallDiskCap || (height > 200 && usage < smallDiskCap/2) {
			t.Fatalf("usage at height %d is %d bytes, expected half to all of the cap of %d", height, usage, smallDiskCap)
		}
		if height%97 == 0 {
			node.FS.Restart()
			testutil.RequireNoError(t, node.Open())
		}
	}
	node.RequireConsistent(t)
	earliest := node.Store.GetEarliestHeight()
	_, belowError := node.Store.ReadRecord(earliest - 1)
	_, aboveError := node.Store.ReadRecord(601)
	if earliest < 400 || !errors.Is(belowError, blockstore.ErrPruned) || !errors.Is(aboveError, blockstore.ErrNotFound) {
		t.Fatalf("earliest height is %d, with error %v below it and %v above the last block", earliest, belowError, aboveError)
	}
}

func TestPruningKeepsWhatRecoveryAndCatchUpNeedWhateverTheCap(t *testing.T) {
	node := openNode(t, blockstoretest.Node{Chain: blockstoretest.NewChain(t, 4, 120, 200), DiskCap: 1}, blockstoretest.EraLength)
	for height := node.GetHeight(); height <= 120; height++ {
		testutil.RequireNoError(t, node.AppendUntil(height))
		needed := min(node.App.GetRetainedHeight(), node.Store.GetLatestCheckpoint().Block.Height) + 1
		if earliest := node.Store.GetEarliestHeight(); earliest > needed {
			t.Fatalf("earliest height is %d at height %d, but block %d is needed", earliest, height, needed)
		}
	}
	if earliest := node.Store.GetEarliestHeight(); earliest < 90 {
		t.Fatalf("earliest height is %d, expected pruning up to the oldest snapshot at 96", earliest)
	}
}

func TestArchiveIgnoresTheCapAndFillsItsGapAfterARestore(t *testing.T) {
	blocks := blockstoretest.NewChain(t, 4, 300, 200)
	source, node := openNode(t, blockstoretest.Node{Chain: blocks}, 290), openNode(t, blockstoretest.Node{Chain: blocks, DiskCap: 1, Archive: true}, 25)
	testutil.RequireNoError(t, restoreSnapshot(node, source))
	testutil.RequireNoError(t, node.AppendUntil(300))
	if first, last := node.Store.GetGap(); first != 26 || last != 288 || node.Store.GetEarliestHeight() != 289 {
		t.Fatalf("gap is %d to %d, expected 26 to 288", first, last)
	}
	if err := node.Store.Prepend(blocks.Records[270:280]); err == nil {
		t.Error("Prepend accepted blocks that do not end the gap")
	}
	// The 38 segments of the gap exceed the index cache.
	testutil.RequireNoError(t, fillGap(node))
	for range 2 {
		node.RequireConsistent(t)
		commits, err := node.Store.ReadCommits(1, 300)
		if err != nil || len(commits) != 300 || commits[149] != blocks.Records[150].Commit || node.Store.GetEarliestHeight() != 1 {
			t.Fatalf("read %d commits with error %v, expected all 300", len(commits), err)
		}
		node.FS.Crash()
		testutil.RequireNoError(t, node.Open())
	}
}

func TestEveryHeightHasANearbyCertificate(t *testing.T) {
	blocks := blockstoretest.NewChain(t, 4, 205, 200)
	node := openNode(t, blockstoretest.Node{Chain: blocks, DiskCap: 4 * smallDiskCap}, 205)
	testutil.RequireNoError(t, node.Store.SetCertificate(testkit.NewCertificate(blocks.Network, 20, blocks.Records[203].Commit, 4)))
	testutil.RequireNoError(t, node.Store.SetCertificate(blocks.BuildCertificate(203)))
	if certificate, err := node.Store.FindCertificate(1, 66); err != nil || certificate.Commit.Height != 203 {
		t.Fatalf("certificate of 66%% is %v with error %v, expected the heavier one at height 203", certificate, err)
	}
	if _, err := node.Store.FindCertificate(204, 66); !errors.Is(err, blockstore.ErrNotFound) {
		t.Fatalf("error is %v, expected ErrNotFound", err)
	}
	node.FS.Crash()
	testutil.RequireNoError(t, node.Open())
	for height := chain.Height(1); height <= 200; height++ {
		certificate, err := node.Store.FindCertificate(height, chain.NetworkThreshold)
		testutil.RequireNoError(t, err)
		if _, err := certificate.Verify(blocks.Network, testkit.Verifier{}); err != nil || certificate.Commit.Height-height >= blockstoretest.EraLength {
			t.Fatalf("certificate for height %d is at height %d, with error %v", height, certificate.Commit.Height, err)
		}
	}
}

func TestCheckpointOfAnotherCommitIsRefused(t *testing.T) {
	node := openNode(t, blockstoretest.Node{Chain: blockstoretest.NewChain(t, 4, 10, 1)}, 10)
	err := node.Store.SaveCheckpoint(blockstoretest.NewChain(t, 4, 10, 2).BuildCheckpoint(10))
	if err == nil || !strings.Contains(err.Error(), "checkpoint certifies") {
		t.Fatalf("error is %v, expected a commit mismatch", err)
	}
}

func TestStoreOfAnotherChainIsRefusedAndKept(t *testing.T) {
	node := openNode(t, blockstoretest.Node{Chain: blockstoretest.NewChain(t, 4, 10, 1)}, 10)
	other := blockstoretest.Node{Chain: blockstoretest.NewChain(t, 5, 0, 1), FS: node.FS}
	if err := other.Open(); err == nil || !strings.Contains(err.Error(), "belongs to chain") {
		t.Fatalf("error is %v, expected a chain id mismatch", err)
	}
	if testutil.RequireNoError(t, node.Open()); node.GetHeight() != 10 {
		t.Fatalf("height is %d, expected 10", node.GetHeight())
	}
}

func TestReadsAreConcurrentWithAppendingAndPruning(t *testing.T) {
	node := openNode(t, blockstoretest.Node{Chain: blockstoretest.NewChain(t, 4, 500, 200), DiskCap: smallDiskCap}, 10)
	var isDone atomic.Bool
	var readers sync.WaitGroup
	for _, getHeight := range []func() chain.Height{node.Store.GetEarliestHeight, node.GetHeight} {
		readers.Go(func() {
			for !isDone.Load() {
				height := getHeight()
				record, readError := node.Store.ReadRecord(height)
				_, findError := node.Store.FindCertificate(height-min(height, 1), 1)
				for _, err := range []error{readError, findError, node.Store.Sync()} {
					if err != nil && !errors.Is(err, blockstore.ErrPruned) {
						t.Errorf("height %d: %v", height, err)
						return
					}
				}
				if readError == nil && record.Commit != node.Chain.Records[height].Commit {
					t.Errorf("height %d has a wrong commit", height)
				}
			}
		})
	}
	err := node.AppendUntil(500)
	isDone.Store(true)
	readers.Wait()
	testutil.RequireNoError(t, err)
}
