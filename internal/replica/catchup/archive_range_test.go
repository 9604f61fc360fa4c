package catchup

import (
	"errors"
	"testing"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/storage"
	"github.com/bulrush-network/bulrush/internal/storage/blockstore"
	"github.com/bulrush-network/bulrush/internal/storage/blockstore/blockstoretest"
	"github.com/bulrush-network/bulrush/internal/testing/testkit"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

// openEmptyArchive returns an archive of heights whose only blocks are those after the last snapshot of source.
func openEmptyArchive(t *testing.T, source *blockstoretest.Node, heights chain.HeightRange) *blockstoretest.Node {
	node := &blockstoretest.Node{Chain: source.Chain, FS: source.FS.Clone(), Archive: true, ArchiveHeights: heights}
	testutil.RequireNoError(t, errors.Join(storage.RemoveFiles(node.FS, blockstoretest.Directory), node.Open()))
	testutil.RequireNoError(t, node.AppendUntil(source.GetHeight()))
	return node
}

func fillArchive(t *testing.T, node, source *blockstoretest.Node) {
	t.Helper()
	config := BackfillConfig{Network: node.Chain.Network, Verifier: testkit.Verifier{}, Store: node.Store, VerifyOutcomes: node.App.VerifyOutcomes}
	for storedCount := 1; storedCount != 0; {
		storedCount = 0
		for _, gap := range node.Store.ListArchiveGaps() {
			count, err := FillGap(config, gap, func(last chain.Height, count uint64) (RecordPage, error) {
				return ReadRecordPage(source.Store, last, count, 1<<20), nil
			})
			testutil.RequireNoError(t, err)
			storedCount += count
		}
	}
}

// requireArchive fails unless node has a proof of each block of its range, and none of the other blocks up to 7,000 beyond the margin.
func requireArchive(t *testing.T, node *blockstoretest.Node) {
	t.Helper()
	node.RequireConsistent(t)
	archived, stored := node.Store.GetArchiveRange(), node.Store.ListRanges()
	if missing := node.Store.ListMissingHeights(); len(missing) != 0 || !hasEveryProof(node) {
		t.Fatalf("the archive of %v lacks the blocks %s or a proof", archived, missing)
	}
	if len(stored.Clip(1, archived.First-1))+len(stored.Clip(archived.Last+blockstore.ArchiveMargin+1, 7000)) != 0 {
		t.Fatalf("the archive of %v has fetched the blocks %s", archived, stored)
	}
}

func TestArchivesOfRangesFillEachOther(t *testing.T) {
	const blockCount = 7100
	full := openNode(t, blockstoretest.Node{Chain: blockstoretest.NewChain(t, 4, blockCount, 1), Archive: true}, blockCount)
	early, late := openEmptyArchive(t, full, chain.HeightRange{Last: 500}), openEmptyArchive(t, full, chain.HeightRange{First: 3000, Last: 4500})
	fillArchive(t, early, full)
	requireArchive(t, early)
	// The other one fetches its range from peers.
	f := newFixture(t, late, full, 1)
	testutil.RequireNoError(t, f.runUntil(time.Minute, func() bool { return len(late.Store.ListArchiveGaps()) == 0 }))
	requireArchive(t, late)

	// Neither source has the top of this gap, and some blocks between them are in neither.
	both := openEmptyArchive(t, full, chain.HeightRange{First: 100})
	fillArchive(t, both, early)
	fillArchive(t, both, late)
	if missing := both.Store.ListMissingHeights(); len(missing.Clip(100, 500))+len(missing.Clip(3000, 4500)) != 0 || !missing.Contains(2999) || !hasEveryProof(both) {
		t.Fatalf("the missing blocks are %s, expected only those that no source has, and a proof of each other", missing)
	}
	fillArchive(t, both, full)
	requireArchive(t, both)
}

func TestArchivePrunesOnlyOutsideItsRange(t *testing.T) {
	const blockCount = 16_500
	archived := chain.HeightRange{First: 5000, Last: 6000}
	node := openNode(t, blockstoretest.Node{Chain: blockstoretest.NewChain(t, 1, blockCount, 1), Archive: true, ArchiveHeights: archived}, blockCount)
	for range 2 {
		stored := node.Store.ListRanges()
		if stored.Contains(1) || stored.Contains(10_000) || len(node.Store.ListArchiveGaps()) != 0 || !stored.Contains(archived.Last+blockstore.ArchiveMargin) {
			t.Fatalf("the stored blocks are %s, expected the files of %v and its margin, and the latest", stored, archived)
		}
		node.RequireConsistent(t)
		testutil.RequireNoError(t, errors.Join(node.Store.Close(), node.Open()))
	}
}
