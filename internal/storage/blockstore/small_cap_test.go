package blockstore_test

import (
	"fmt"
	"testing"

	"github.com/bulrush-network/bulrush/internal/storage/blockstore/blockstoretest"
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
