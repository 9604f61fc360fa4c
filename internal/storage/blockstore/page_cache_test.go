package blockstore_test

import (
	"strings"
	"testing"

	"github.com/bulrush-network/bulrush/internal/replica/executor"
	"github.com/bulrush-network/bulrush/internal/storage/blockstore"
	"github.com/bulrush-network/bulrush/internal/storage/blockstore/blockstoretest"
	"github.com/bulrush-network/bulrush/internal/testing/memfs"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

func TestOnlyTheLatestBlocksStayInThePageCache(t *testing.T) {
	const blockCount, paddingSize, diskCap, maxCachedBytes = 300, 60 << 10, 200 << 20, 5 << 20
	fileSystem := memfs.NewPageCacheFS(memfs.New(1))
	node := openNode(t, blockstoretest.Node{Chain: blockstoretest.NewChain(t, 4, blockCount, paddingSize)}, 0)
	store, err := executor.OpenStore(node.App, blockstore.Config{FS: fileSystem, Directory: "blocks", Network: node.Chain.Network, DiskCap: diskCap})
	testutil.RequireNoError(t, err)
	node.Store = store
	testutil.RequireNoError(t, node.AppendUntil(blockCount))
	size := fileSystem.CountCachedBytes(func(path string) bool {
		return strings.HasSuffix(path, ".blocks") || strings.HasSuffix(path, ".active")
	})
	if size < paddingSize || size > maxCachedBytes {
		t.Errorf("%d bytes of the segments are cached, expected %d to %d", size, paddingSize, maxCachedBytes)
	}
}
