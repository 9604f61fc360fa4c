package blockstore_test

import (
	"testing"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/storage/blockstore/blockstoretest"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

func TestNarrowedRangeFreesTheFullDiskOfAnArchive(t *testing.T) {
	const blockCount, firstHeight = 8400, 8300
	node := openNode(t, blockstoretest.Node{Chain: blockstoretest.NewChain(t, 1, blockCount+20, 1), Archive: true}, blockCount)
	node.FS.Restart()
	node.FS.SetCapacity(node.FS.GetUsage())
	node.ArchiveHeights = chain.HeightRange{First: firstHeight}
	testutil.RequireNoError(t, node.Open())
	if stored := node.Store.ListRanges(); stored.Contains(1) || len(node.Store.ListArchiveGaps()) != 0 {
		t.Fatalf("the stored heights are %s, expected only the files of the range from %d and its margin", stored, firstHeight)
	}
	testutil.RequireNoError(t, node.AppendUntil(blockCount+20))
	node.RequireConsistent(t)
}
