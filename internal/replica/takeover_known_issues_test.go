package replica

import (
	"errors"
	"testing"
	"time"

	"github.com/bulrush-network/bulrush/internal/peer/transport"
	"github.com/bulrush-network/bulrush/internal/storage/blockstore/blockstoretest"
	"github.com/bulrush-network/bulrush/internal/testing/memfs"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

func TestKnownIssueCleanStopDuringARegistrationCountsAsACrash(t *testing.T) {
	f := newRegisteredFixture(t).restartWithRegistration(0)
	testutil.RequireNoError(t, f.Close())
	f.config.FS = f.config.FS.(*memfs.FS).CopyFiles()
	testutil.ExpectFailure(t, "a clean stop records only the end of a registered start", func() error {
		if f.restartWithRegistration(0).isUnverifiedCopy {
			return errors.New("isUnverifiedCopy is true after a clean stop and a move")
		}
		return nil
	})
}

func TestKnownIssueOldPeerStallsAnInterruptedTakeover(t *testing.T) {
	f := newMovedFixture(t, 1)
	f.applyRegistrationResponse(2, f.ownStart.id, f.ownStart.id, f.now)
	f.applyRegistrationResponse(3, f.ownStart.id, f.ownStart.id, f.now)
	f.startDuplicate()
	testutil.ExpectFailure(t, "a moved home keeps its registration only if every peer registers starts", func() error {
		if f.firstEra > f.era {
			return errors.New("the moved home abstains, although validators 2 and 3 halt its original")
		}
		return nil
	})
}

// partiallyConnectedHost has no connection to validator 3.
type partiallyConnectedHost struct{ *testHost }

func (partiallyConnectedHost) IsConnected(peer transport.PeerID) bool { return peer != 3 }

func TestKnownIssueRebuildRelaysNoRequests(t *testing.T) {
	f := newStartupFixture(t, false)
	host := f.config.Transport.(*testHost)
	// A rebuild has no signer.
	f.config.Transport, f.config.Signer = partiallyConnectedHost{host}, nil
	f.deliverResponses(nil, 1, 2)
	rebuilder := NewRebuilder(f.Replica, RebuilderConfig{})
	for range 10 {
		f.advanceTime(time.Second)
		rebuilder.SendRequests()
	}
	testutil.ExpectFailure(t, "relayed requests need a signature", func() error {
		if host.sent[KindRelayedMessage] == nil {
			return errors.New("the rebuild has relayed no request to validator 3")
		}
		return nil
	})
}

func TestKnownIssueSoleQuorumSignsBesideItsCopy(t *testing.T) {
	blocks := blockstoretest.NewChain(t, 1, 0, 1)
	config, _ := newConfig(t, blocks, 0)
	config.LacksRegistration = func(transport.PeerID) bool { return false }
	createLog(t, config, signingState{})
	original := startupFixture{openReplica(t, config), t}
	original.config.GetTime = func() time.Duration { return original.now }
	original.advanceTime(time.Millisecond)

	copyConfig, _ := newConfig(t, blocks, 0)
	copyConfig.FS, copyConfig.LacksRegistration, copyConfig.Seed = config.FS.(*memfs.FS).CopyFiles(), config.LacksRegistration, 1
	testutil.RequireNoError(t, ConfirmMove(copyConfig.FS, signingDirectory))
	copied := startupFixture{openReplica(t, copyConfig), t}
	copied.advanceTime(time.Millisecond)
	original.advanceTime(time.Minute)
	testutil.ExpectFailure(t, "a validator that is a quorum by itself needs no peer for a registration", func() error {
		if original.getSigner() != nil && copied.getSigner() != nil {
			return errors.New("both homes may sign after a pause of the original")
		}
		return nil
	})
}
