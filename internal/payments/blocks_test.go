package payments

import (
	"testing"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/payments/transfer"
)

func TestOlderLargeBlocksLoseTheirTreesButNotTheirProofs(t *testing.T) {
	const idCount = cacheCapacity / minTreeBlocks
	cache := blockCache{minBlockCount: minCachedBlocks}
	for height := range chain.Height(minCachedBlocks) {
		block := &orderedBlock{ids: make([]chain.Hash, idCount), outcomes: make([]transfer.Outcome, idCount), tree: new(transfer.Tree), fee: 7}
		block.ids[5][0] = byte(height)
		block.tree.Rebuild(block.ids, block.outcomes)
		block.header.Commit = chain.Commit{Height: height, OutcomeRoot: block.tree.GetRoot()}
		cache.putBlock(block)
	}
	for height := range chain.Height(minCachedBlocks) {
		block := cache.getBlock(height)
		if hasTree := block.tree != nil; hasTree != (height >= minCachedBlocks-minTreeBlocks) {
			t.Errorf("hasTree is %t at height %d of %d", hasTree, height, minCachedBlocks)
		}
		result := block.buildResult(5, true)
		leaf := transfer.HashLeaf(result.ID, result.Outcome)
		if result.Fee != 7 || !transfer.VerifyPath(result.Inclusion.Commit.OutcomeRoot, leaf, 5, idCount, result.Inclusion.Path) {
			t.Errorf("the result at height %d has the fee %d or a wrong path, expected 7 and a valid one", height, result.Fee)
		}
	}
}
