package replica

import (
	"testing"

	"github.com/bulrush-network/bulrush/internal/storage/blockstore/blockstoretest"
	"github.com/bulrush-network/bulrush/internal/testing/memfs"
	"github.com/bulrush-network/bulrush/internal/testing/testkit"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

func TestObserverThatSavesNoCheckpointRotatesItsLog(t *testing.T) {
	blocks := blockstoretest.NewChain(t, 4, 600, 1)
	blocks.Network.Parameters.EraRounds = blockstoretest.EraLength
	node := &blockstoretest.Node{Chain: blocks, FS: memfs.New(1)}
	testutil.RequireNoError(t, node.Open())
	config, _ := newConfig(t, blocks, 0)
	config.PublicKey, config.FS, config.Store, config.Application = testkit.NewSigner(4).PublicKey, node.FS, node.Store, node.App
	observer := openReplica(t, config)
	followBlocks := func(blockCount int) int64 {
		for range blockCount {
			testutil.RequireNoError(t, node.AppendUncertified())
			observer.followCertificate(blocks.BuildCertificate(node.GetHeight()))
			testutil.RequireNoError(t, observer.err)
		}
		return observer.GetLogBytes()
	}
	if earlyBytes, lateBytes := followBlocks(100), followBlocks(500); lateBytes > 2*earlyBytes {
		t.Errorf("the log grew from %d bytes at height 100 to %d at height 600", earlyBytes, lateBytes)
	}
}
