package payments

import (
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/payments/mempool/pooltest"
	"github.com/bulrush-network/bulrush/internal/payments/transfer"
	"github.com/bulrush-network/bulrush/internal/rpc/api"
	"github.com/bulrush-network/bulrush/internal/testing/memfs"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

// Each byte of an id is 0, 1 or 2, so most fingerprints repeat, also across the boundary of two.
func TestBlockSearchFindsIDsWithEqualFingerprints(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	drawID := func() chain.Hash { return chain.Hash{byte(random.IntN(3)), byte(random.IntN(3)), byte(random.IntN(3))} }
	for idCount := range 40 {
		block, searches := &orderedBlock{outcomes: make([]transfer.Outcome, idCount)}, make([]*transferSearch, 30)
		for range idCount {
			block.ids = append(block.ids, drawID())
		}
		for index := range searches {
			searches[index] = &transferSearch{id: drawID()}
		}
		block.searchIDs(searches)
		for _, search := range searches {
			if expected := slices.Index(block.ids, search.id); search.isFound() != (expected >= 0) || int(search.result.Index) != max(expected, 0) {
				t.Fatalf("the result is %+v, expected index %d", search.result, expected)
			}
		}
	}
}

func TestResendOfALatestBlockReadsNoFile(t *testing.T) {
	testutil.RunInBubble(t, func(t *testing.T) {
		node := newStartedNode(t)
		indexFS := memfs.NewCountingFS(node.fileSystem)
		node.indexFS = indexFS
		node.restartNode()
		final := pooltest.NewFirstTransfers(1, 2*minRecordedOutcomes)
		node.appendTransfers(final...)
		node.finalizeEmptyBlocks(minTreeBlocks - 2)
		for _, isLatest := range []bool{true, false} {
			node.finalizeEmptyBlocks(1)
			node.waitForTransferIndex()
			synctest.Wait()
			readBytes := indexFS.MeasureReads(func() { checkInclusion(t, node.submitTransfers(33, final[200]).expectResult(api.StatusFinal, "")) })
			if (readBytes == 0) != isLatest {
				t.Errorf("isLatest is %t, and the result has read %d bytes", isLatest, readBytes)
			}
		}
	})
}
