package replica

import (
	"testing"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/consensus/wire"
	"github.com/bulrush-network/bulrush/internal/peer/transport"
	"github.com/bulrush-network/bulrush/internal/storage/blockstore/blockstoretest"
	"github.com/bulrush-network/bulrush/internal/testing/memfs"
	"github.com/bulrush-network/bulrush/internal/testing/testkit"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

// recordingHost keeps what one process has reported.
type recordingHost struct {
	*testHost
	finalHeights, certifiedHeights chain.FinalHeights
	isDisconnected                 bool
}

func (h *recordingHost) IsConnected(transport.PeerID) bool      { return !h.isDisconnected }
func (h *recordingHost) OnFinality(heights *chain.FinalHeights) { h.finalHeights = *heights }

// OnCertificate assumes four equal validators.
func (h *recordingHost) OnCertificate(certificate *chain.Certificate) {
	h.certifiedHeights.RaiseHeight(certificate.Commit.Height, chain.Percent(25*len(certificate.Headers)-34))
}

// startObserver starts an observer from the disk of node.
func startObserver(t *testing.T, node *blockstoretest.Node) (*Replica, *recordingHost) {
	testutil.RequireNoError(t, node.Open())
	config, base := newConfig(t, node.Chain, 0)
	host := &recordingHost{testHost: base}
	config.PublicKey, config.FS, config.Store, config.Application = testkit.NewSigner(4).PublicKey, node.FS, node.Store, node.App
	config.Listener, config.Transport = host, host
	observer := openReplica(t, config)
	testutil.RequireNoError(t, observer.ReportRecoveredState())
	return observer, host
}

func requireContinuity(t *testing.T, subject *Replica, now time.Duration, expected Continuity) {
	t.Helper()
	if _, err := subject.Advance(now); err != nil || subject.recovery.continuity != expected {
		t.Fatalf("continuity at %s is %d with error %v, expected %d", now, subject.recovery.continuity, err, expected)
	}
}

func TestObserverRecoversEveryThresholdWithItsCertificateAfterAPowerLoss(t *testing.T) {
	blocks := blockstoretest.NewChain(t, 4, 35, 1)
	for last := chain.Height(21); last <= 35; last++ {
		node := &blockstoretest.Node{Chain: blocks, FS: memfs.New(uint64(last)), Archive: true}
		observer, before := startObserver(t, node)
		for height := chain.Height(1); height <= last; height++ {
			testutil.RequireNoError(t, node.AppendUntil(height))
			if height == 3 {
				testutil.RequireNoError(t, node.Store.SetCertificate(testkit.NewCertificate(blocks.Network, 0, node.Store.GetLastCommit(), 4)))
			}
			_, err := observer.Advance(0)
			testutil.RequireNoError(t, err)
		}
		if before.finalHeights[41] != last || before.finalHeights[66] != 3 {
			t.Fatalf("final heights are %v, expected %d at 41%% and 3 at 66%%", before.finalHeights, last)
		}
		node.FS.Crash()
		if _, after := startObserver(t, node); after.finalHeights != before.finalHeights || after.certifiedHeights != before.finalHeights {
			t.Fatalf("final heights are %v and certified heights %v, expected %v", after.finalHeights, after.certifiedHeights, before.finalHeights)
		}
	}
}

func TestArchiveWithoutALogReportsItsStoredCertificates(t *testing.T) {
	blocks := blockstoretest.NewChain(t, 4, 35, 1)
	node := &blockstoretest.Node{Chain: blocks, FS: memfs.New(1), Archive: true}
	testutil.RequireNoError(t, node.Open())
	testutil.RequireNoError(t, node.AppendUntil(3))
	testutil.RequireNoError(t, node.Store.SetCertificate(testkit.NewCertificate(blocks.Network, 0, node.Store.GetLastCommit(), 4)))
	testutil.RequireNoError(t, node.Store.StoreLatestCertificate())
	testutil.RequireNoError(t, node.AppendUntil(35))
	// The second process has a log, which must record the loss.
	for range 2 {
		archive, host := startObserver(t, node)
		if host.finalHeights[41] != 35 || host.finalHeights[66] != 3 {
			t.Fatalf("final heights are %v, expected 35 at 41%% and 3 at 66%%", host.finalHeights)
		}
		requireContinuity(t, archive, time.Minute, ContinuityLost)
		host.isDisconnected = true
		requireContinuity(t, archive, time.Minute+rollbackDetectionTimeout, ContinuityLostOffline)
	}
}

func TestValidatorWithdrawsItsFinalHeightOnceARollbackIsProven(t *testing.T) {
	blocks := blockstoretest.NewChain(t, 4, 20, 1)
	config, _ := newConfig(t, blocks, 20)
	createLog(t, config, logState{checkpoint: blocks.BuildCheckpoint(20)})
	starting := openReplica(t, config)
	requireContinuity(t, starting, 0, ContinuityPending)
	header := testkit.NewCertificate(blocks.Network, 2, chain.Commit{}, 1).Headers[0]
	deliverMessage(t, starting, 1, 2, &wire.StartupResponse{Nonce: starting.startup.nonce, Header: header})
	requireContinuity(t, starting, time.Minute, ContinuityLost)
	requireContinuity(t, openReplica(t, config), time.Minute, ContinuityLost)
}

func TestValidatorWithoutPeersGivesItsFinalHeightUnlessItLacksLoggedBlocks(t *testing.T) {
	blocks := blockstoretest.NewChain(t, 4, 20, 1)
	for loggedHeight, expected := range map[chain.Height]Continuity{20: ContinuityAssumed, 21: ContinuityLost} {
		config, _ := newConfig(t, blocks, 20)
		state := logState{checkpoint: blocks.BuildCheckpoint(20)}
		state.finalHeights.RaiseHeight(loggedHeight, chain.NetworkThreshold)
		createLog(t, config, state)
		requireContinuity(t, openReplica(t, config), rollbackDetectionTimeout, expected)
	}
}

func TestObserverWithACopiedLogWithholdsItsFinalHeight(t *testing.T) {
	node := &blockstoretest.Node{Chain: blockstoretest.NewChain(t, 4, 15, 1), FS: memfs.New(1)}
	testutil.RequireNoError(t, Initialize(node.FS, signingDirectory, node.Chain.Network, testkit.NewSigner(4).PublicKey))
	observer, _ := startObserver(t, node)
	testutil.RequireNoError(t, node.AppendUntil(5))
	requireContinuity(t, observer, time.Minute, ContinuityAssumed)
	node.FS.Crash()
	observer, _ = startObserver(t, node)
	requireContinuity(t, observer, time.Minute, ContinuityAssumed)
	node.FS = node.FS.CopyFiles()
	observer, _ = startObserver(t, node)
	requireContinuity(t, observer, time.Minute, ContinuityLost)
}

func TestRefetchedBlocksAreDurableBeforeTheyAreReportedAgain(t *testing.T) {
	blocks := blockstoretest.NewChain(t, 4, 9, 1)
	for seed := range uint64(8) {
		node := &blockstoretest.Node{Chain: blocks, FS: memfs.New(seed)}
		var state logState
		state.finalHeights.RaiseHeight(9, chain.NetworkThreshold)
		createLog(t, Config{FS: node.FS, Network: blocks.Network, PublicKey: testkit.NewSigner(4).PublicKey}, state)
		observer, before := startObserver(t, node)
		for range 5 {
			testutil.RequireNoError(t, node.AppendUncertified())
		}
		requireContinuity(t, observer, 0, ContinuityLost)
		node.FS.Crash()
		if _, after := startObserver(t, node); before.finalHeights[1] != 5 || after.finalHeights[1] != 5 {
			t.Fatalf("height is %d before the power loss and %d after it, expected 5", before.finalHeights[1], after.finalHeights[1])
		}
	}
}

func TestCopyOfACleanlyStoppedValidatorWithholdsItsFinalHeight(t *testing.T) {
	config, _ := newConfig(t, blockstoretest.NewChain(t, 4, 5, 1), 5)
	createLog(t, config, logState{})
	original := openReplica(t, config)
	requireContinuity(t, original, 0, ContinuityPending)
	requireContinuity(t, original, time.Minute, ContinuityAssumed)
	config.FS = config.FS.(*memfs.FS).CopyFiles()
	requireContinuity(t, openReplica(t, config), time.Minute, ContinuityLost)
}
