package blockstore_test

import (
	"fmt"
	"testing"

	"github.com/bulrush-network/bulrush/internal/storage/blockstore"
	"github.com/bulrush-network/bulrush/internal/storage/blockstore/blockstoretest"
	"github.com/bulrush-network/bulrush/internal/testing/testkit"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

func TestKnownIssueRetainedDataExceedsTheDiskCap(t *testing.T) {
	node := openNode(t, blockstoretest.Node{Chain: blockstoretest.NewChain(t, 4, 120, smallDiskCap/8), DiskCap: smallDiskCap}, 120)
	testutil.ExpectFailure(t, "the blocks above the oldest served snapshot are kept above DiskCap", func() error {
		if usage := node.FS.GetUsage(); usage > node.DiskCap {
			return fmt.Errorf("usage is %d bytes, and DiskCap is %d", usage, node.DiskCap)
		}
		return nil
	})
}

// largeState has the disk usage of a ledger whose flush exceeds a segment.
type largeState struct{ *testkit.Application }

const largeStateBytes = smallDiskCap

func (largeState) GetDiskUsage() int64 { return largeStateBytes }

// The start has removed the files of the flush that found the disk full, so a segment fits.
func TestOpenPrunesIfTheDiskLacksTheSpaceForTheNextState(t *testing.T) {
	node := openNode(t, blockstoretest.Node{Chain: blockstoretest.NewChain(t, 4, 240, 1000), DiskCap: 128 * smallDiskCap}, 1)
	for names := []string{firstActiveName}; names[0] == firstActiveName; names, _ = node.FS.List(blockstoretest.Directory) {
		testutil.RequireNoError(t, node.AppendUntil(node.GetHeight()+blockstoretest.SnapshotInterval))
	}
	node.FS.Restart()
	node.FS.SetCapacity(node.FS.GetUsage() + largeStateBytes/2)
	store, err := blockstore.Open(blockstore.Config{
		FS: node.FS, Directory: blockstoretest.Directory, Network: node.Chain.Network, Verifier: testkit.Verifier{},
		DiskCap: smallDiskCap, State: largeState{node.App},
	})
	testutil.RequireNoError(t, err)
	defer store.Close()
	if store.HasBlock(1) {
		t.Errorf("the stored heights are %s, expected that the first ones are pruned", store.ListRanges())
	}
}
