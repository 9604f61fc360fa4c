package replica

import (
	"testing"

	"github.com/bulrush-network/bulrush/internal/storage/blockstore/blockstoretest"
	"github.com/bulrush-network/bulrush/internal/testing/memfs"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

func TestValidatorThatStaysErasBehindRotatesItsLog(t *testing.T) {
	const lagEras, eraCount = 3, 20
	blocks := blockstoretest.NewChain(t, 4, (eraCount+lagEras)*blockstoretest.EraLength, 1)
	node := &blockstoretest.Node{Chain: blocks, FS: memfs.New(1)}
	testutil.RequireNoError(t, node.Open())
	config, _ := newConfig(t, blocks, 0)
	config.FS, config.Store, config.Application = node.FS, node.Store, node.App
	createLog(t, config, signingState{})
	f := startupFixture{openReplica(t, config), t}
	for range eraCount {
		f.startCatchUp(blocks.BuildCheckpoint(node.GetHeight() + lagEras*blockstoretest.EraLength))
		f.advanceTime(startupRotationTimeout)
		for range blockstoretest.EraLength {
			testutil.RequireNoError(t, node.AppendUncertified())
		}
	}
	if f.era < eraCount-2*lagEras {
		t.Errorf("the log is that of era %d after %d eras", f.era, eraCount)
	}
}
