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

// The block store keeps only some certificates, so only the log can prove the other heights after a restart.
func TestArchiveKeepsItsReportedHeightAfterAPowerLoss(t *testing.T) {
	blocks := blockstoretest.NewChain(t, 4, 35, 1)
	for last := chain.Height(21); last <= 35; last++ {
		node := &blockstoretest.Node{Chain: blocks, FS: memfs.New(uint64(last)), Archive: true}
		openArchive := func() *Replica {
			testutil.RequireNoError(t, node.Open())
			config, _ := newConfig(t, blocks, 0)
			config.PublicKey, config.FS, config.Store, config.Application = testkit.NewSigner(4).PublicKey, node.FS, node.Store, node.App
			return openReplica(t, config)
		}
		archive := openArchive()
		for height := range last {
			testutil.RequireNoError(t, node.AppendUntil(height+1))
			_, err := archive.Advance(0)
			testutil.RequireNoError(t, err)
		}
		reportedHeight := archive.GetStatus().FinalizedHeight
		node.FS.Crash()
		if height := openArchive().GetStatus().FinalizedHeight; reportedHeight != last || height != last {
			t.Fatalf("height is %d before the power loss and %d after it, expected %d", reportedHeight, height, last)
		}
	}
}

func TestSecondCertificateOfOneHeightDoesNotExtendReadiness(t *testing.T) {
	blocks := blockstoretest.NewChain(t, 4, 5, 1)
	node := &blockstoretest.Node{Chain: blocks, FS: memfs.New(1)}
	testutil.RequireNoError(t, node.Open())
	testutil.RequireNoError(t, node.AppendUntil(5))
	config, _ := newConfig(t, blocks, 0)
	config.PublicKey, config.FS, config.Store, config.Application = testkit.NewSigner(4).PublicKey, node.FS, node.Store, node.App
	observer := openReplica(t, config)
	_, err := observer.Advance(time.Second)
	testutil.RequireNoError(t, err)
	observer.now = 3 * time.Second
	observer.followCertificate(node.Store.GetLatestCertificate().Clone())
	if observer.follower.certifiedAt != time.Second {
		t.Errorf("certifiedAt is %s, expected the 1s at which the height last rose", observer.follower.certifiedAt)
	}
}
