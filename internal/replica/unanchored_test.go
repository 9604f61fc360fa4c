package replica

import (
	"errors"
	"log/slog"
	"testing"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/migrate"
	"github.com/bulrush-network/bulrush/internal/storage"
	"github.com/bulrush-network/bulrush/internal/storage/blockstore/blockstoretest"
	"github.com/bulrush-network/bulrush/internal/testing/memfs"
	"github.com/bulrush-network/bulrush/internal/testing/testkit"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

func TestUnanchoredBlockIsNotReportedAtALoggedFinalHeight(t *testing.T) {
	const ledgerHeight = blockstoretest.SnapshotInterval
	node := &blockstoretest.Node{Chain: blockstoretest.NewChain(t, 4, 2*ledgerHeight, 1), FS: memfs.New(1)}
	testutil.RequireNoError(t, Initialize(node.FS, signingDirectory, node.Chain.Network, testkit.NewSigner(4).PublicKey))
	observer, _ := startObserver(t, node)
	testutil.RequireNoError(t, node.AppendUntil(ledgerHeight-1))
	// The state at ledgerHeight becomes durable at the next snapshot.
	for node.GetHeight() < 2*ledgerHeight {
		testutil.RequireNoError(t, node.AppendUncertified())
	}
	// An earlier release logged heights without their certificates.
	observer.finalHeights.RaiseHeight(ledgerHeight, chain.NetworkThreshold)
	observer.syncLog()
	testutil.RequireNoError(t, errors.Join(node.Store.ContinueFrom(node.Store.GetLastCommit()), storage.WriteFile(node.FS, "blocks/version1-verified", nil)))
	migration := migrate.Home{FS: node.FS, DataDirectory: ".", Network: node.Chain.Network, Logger: slog.New(slog.DiscardHandler), CheckCanceled: t.Context().Err}
	testutil.RequireNoError(t, migration.Run())

	observer, host := startObserver(t, node)
	if height := host.finalHeights[chain.NetworkThreshold]; node.GetHeight() != ledgerHeight || height != ledgerHeight-1 {
		t.Fatalf("executed height is %d and final height %d, expected %d and %d", node.GetHeight(), height, ledgerHeight, ledgerHeight-1)
	}
	requireContinuity(t, observer, time.Minute, ContinuityLost)
	testutil.RequireNoError(t, node.AppendUntil(ledgerHeight+1))
	requireContinuity(t, observer, 2*time.Minute, ContinuityAssumed)
}

func TestObserverWithAZeroedBatchFileHasLostItsHeights(t *testing.T) {
	node := &blockstoretest.Node{Chain: blockstoretest.NewChain(t, 4, 10, 1), FS: memfs.New(1)}
	testutil.RequireNoError(t, Initialize(node.FS, signingDirectory, node.Chain.Network, testkit.NewSigner(4).PublicKey))
	observer, _ := startObserver(t, node)
	for height := chain.Height(1); height <= 2; height++ {
		testutil.RequireNoError(t, node.AppendUntil(height))
		requireContinuity(t, observer, time.Minute, ContinuityAssumed)
	}
	file, err := node.FS.Open(signingDirectory + "/log.batches")
	testutil.RequireNoError(t, err)
	size, err := file.GetSize()
	testutil.RequireNoError(t, err)
	_, err = file.WriteAt(make([]byte, size), 0)
	testutil.RequireNoError(t, errors.Join(err, storage.RemoveFiles(node.FS, blockstoretest.Directory)))
	testutil.RequireNoError(t, errors.Join(node.Open(), node.AppendUntil(1)))
	observer, _ = startObserver(t, node)
	requireContinuity(t, observer, time.Minute, ContinuityLost)
}
