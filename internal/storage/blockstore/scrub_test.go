package blockstore_test

import (
	"testing"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

func TestCheckFindsDamageThatNoClientReads(t *testing.T) {
	original, _ := openSegmentedArchive(t)
	// The offsets are in a block and in the certificate.
	for _, offset := range []int{200, len(readBlockFile(t, original, sealedName)) - 5} {
		node := cloneNode(t, original)
		flipBit(t, node, sealedName, offset)
		for height := chain.Height(1); height != 0; {
			var err error
			height, err = node.Store.CheckBlocks(height, 500)
			testutil.RequireNoError(t, err)
		}
		if count := node.Store.GetRepairCount(); count != 1 {
			t.Errorf("offset %d: repair count is %d, expected 1", offset, count)
		}
	}
}
