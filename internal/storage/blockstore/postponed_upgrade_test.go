package blockstore_test

import (
	"slices"
	"testing"

	"github.com/bulrush-network/bulrush/internal/replica/executor"
	"github.com/bulrush-network/bulrush/internal/storage/blockstore"
	"github.com/bulrush-network/bulrush/internal/storage/blockstore/blockstoretest"
	"github.com/bulrush-network/bulrush/internal/testing/memfs"
	"github.com/bulrush-network/bulrush/internal/testing/testkit"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

func TestVersion2SegmentEndsAPostponedUpgrade(t *testing.T) {
	blocks := blockstoretest.NewChain(t, 4, blockstoretest.EraLength, 1)
	for _, hasImport := range []bool{false, true} {
		fileSystem := memfs.New(1)
		writeBlocksBeforeAGap(t, fileSystem, blocks, nil)
		if hasImport {
			importBlocks(t, fileSystem, blocks, 1)
		}
		store, err := executor.OpenStore(growingState{executeBlocks(t, blocks, 4)}, blockstore.Config{
			FS: fileSystem, Directory: "blocks", Network: blocks.Network, Verifier: testkit.Verifier{}, PostponesUpgrade: true,
		})
		testutil.RequireNoError(t, err)
		testutil.RequireNoError(t, store.Close())
		if names, err := fileSystem.List("blocks"); err != nil || slices.Contains(names, verifiedName) != hasImport {
			t.Errorf("with hasImport %t, the store has the files %v and error %v", hasImport, names, err)
		}
	}
}
