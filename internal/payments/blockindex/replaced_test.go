package blockindex

import (
	"testing"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/testing/memfs"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

func TestReplacedBlockIsIndexedAgain(t *testing.T) {
	const replacedHeight = 5
	fileSystem, store := memfs.New(1), newFakeStore(100, 1, 200)
	config := store.getConfig(fileSystem, 16<<10)
	config.VisitKeys = func(height chain.Height, visit func(*Key)) error {
		if height == replacedHeight {
			return nil
		}
		return store.visitKeys(height, visit)
	}
	index := openIndex(t, config)
	waitUntilIdle(t, index)
	testutil.RequireNoError(t, index.Close())

	config = store.getConfig(fileSystem, 16<<10)
	config.MayBeReplaced = func(heights chain.HeightRange) bool { return chain.HeightRanges{heights}.Contains(replacedHeight) }
	index = openIndex(t, config)
	waitUntilIdle(t, index)
	if heights, _ := index.FindHeights(getKey(replacedHeight, 0), 1, 200, 10); len(heights) != 1 {
		t.Errorf("a key of block %d is at the heights %v", replacedHeight, heights)
	}
}
