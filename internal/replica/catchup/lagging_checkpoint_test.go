package catchup

import (
	"testing"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/storage/blockstore/blockstoretest"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

func TestValidatorThatStaysBehindItsTargetSavesCheckpoints(t *testing.T) {
	const lag, lastHeight = 3 * blockstoretest.EraLength, 200
	blocks := blockstoretest.NewChain(t, 4, lastHeight+lag, 1)
	node := openNode(t, blockstoretest.Node{Chain: blocks}, 0)
	f := newFixture(t, node, node, 1)
	clear(f.sources)
	for height := chain.Height(0); height < lastHeight; height++ {
		if height%blockstoretest.EraLength == 0 {
			f.client.Start(0, blocks.BuildCheckpoint(height+lag))
		}
		testutil.RequireNoError(t, node.AppendUncertified())
		_, err := f.client.Advance(0)
		testutil.RequireNoError(t, err)
		var savedHeight chain.Height
		if checkpoint := node.Store.GetLatestCheckpoint(); checkpoint != nil {
			savedHeight = checkpoint.Block.Height
		}
		if savedHeight > node.GetHeight() || savedHeight+2*lag < node.GetHeight() {
			t.Fatalf("checkpoint has height %d at block %d, expected at most %d below it", savedHeight, node.GetHeight(), 2*lag)
		}
	}
}
