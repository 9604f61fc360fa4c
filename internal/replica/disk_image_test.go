package replica

import (
	"testing"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/storage/blockstore/blockstoretest"
	"github.com/bulrush-network/bulrush/internal/testing/memfs"
	"github.com/bulrush-network/bulrush/internal/testing/testkit"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

func TestLimitDiskImageGivesItsOldFinalHeight(t *testing.T) {
	node := &blockstoretest.Node{Chain: blockstoretest.NewChain(t, 4, 10, 1), FS: memfs.New(1)}
	testutil.RequireNoError(t, Initialize(node.FS, signingDirectory, node.Chain.Network, testkit.NewSigner(4).PublicKey))
	observer, before := startObserver(t, node)
	testutil.RequireNoError(t, node.AppendUntil(5))
	requireContinuity(t, observer, time.Minute, ContinuityAssumed)
	image := node.FS.Clone()
	testutil.RequireNoError(t, node.AppendUntil(10))
	requireContinuity(t, observer, 2*time.Minute, ContinuityAssumed)

	node.FS = image
	observer, after := startObserver(t, node)
	_, err := observer.Advance(time.Minute)
	testutil.RequireNoError(t, err)
	height, reportedHeight := after.finalHeights[chain.NetworkThreshold], before.finalHeights[chain.NetworkThreshold]
	if !observer.recovery.continuity.AllowsFinalHeight() || height >= reportedHeight {
		t.Errorf("the final height is %d after %d, although docs/threat-model.md states that it can fall", height, reportedHeight)
	}
}
