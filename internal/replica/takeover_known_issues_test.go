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

func TestKnownIssueOldPeerStallsAnInterruptedTakeover(t *testing.T) {
	f := newMovedFixture(t, 1)
	f.startDuplicate()
	f.deliverRegistration(f.ownStart.id, 2, 3)
	f.deliverInventories(f.ownStart.id, 0, 2, 3)
	f.advanceTime(time.Minute)
	testutil.ExpectFailure(t, "a peer of the second version states no inventory, and may hold a unit of the original", func() error {
		if f.getSigner() == nil {
			return errors.New("the moved home does not sign, although validators 2 and 3 halt its original")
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

func TestKnownIssueConnectionResetsDelayAMovedHome(t *testing.T) {
	f := newRegisteredFixture(t)
	testutil.RequireNoError(t, f.Close())
	config := newStartupFixture(t, false).config
	config.FS, config.LacksRegistration = f.config.FS.(*memfs.FS).CopyFiles(), f.config.LacksRegistration
	f = startupFixture{openReplica(t, config), t}
	for range 20 {
		f.HandleConnected(f.now, 1)
		f.advanceTime(0)
		f.deliverResponses(nil, 1, 2)
		f.advanceTime(minTakeoverDuration / 2)
	}
	testutil.ExpectFailure(t, "each new connection may follow one of the original, and restarts the wait for validator 3", func() error {
		if f.registration == nil {
			return errors.New("the moved home has not begun its registration")
		}
		return nil
	})
}

func TestKnownIssueDiskImageOfAHeavyValidatorSignsBesideItsOriginal(t *testing.T) {
	stopped := newRegisteredFixture(t)
	testutil.RequireNoError(t, stopped.Close())
	fileSystem := stopped.config.FS.(*memfs.FS)
	image, original := stopped.openWithWeight(fileSystem.Clone(), heavyWeight), stopped.openWithWeight(fileSystem, heavyWeight)
	testutil.ExpectFailure(t, "a disk image starts as a restarted home does, and two quorums may share only a validator with over a third", func() error {
		if image.registerAt(1) && original.registerAt(2) {
			return errors.New("the image may sign with validator 1, and the original with validator 2")
		}
		return nil
	})
}

func TestKnownIssueResumedTakeoverThatStopsAgainAbstains(t *testing.T) {
	f := newCanceledTakeoverFixture(t).restartWithRegistration(0)
	canceledID := f.ownStart.id
	f.startDuplicate()
	f.deliverProbeResponse(0, canceledID, 1)
	f.applyRegistrationResponse(1, canceledID, canceledID, f.now)
	f.applyRegistrationResponse(2, canceledID, canceledID, f.now)
	if f.advanceTime(0); f.ownStart.id.count != canceledID.count+1 {
		t.Fatalf("start id is %+v, expected count %d", f.ownStart.id, canceledID.count+1)
	}
	testutil.RequireNoError(t, f.Close())
	f = f.restartWithRegistration(0)
	f.suspendSigning(f.era, "a peer holds a unit of the original")
	f.deliverProbeResponse(0, canceledID, 1, 2, 3)
	f.advanceTime(takeoverProbeTimeout)
	testutil.ExpectFailure(t, "a takeover resumes only if a peer reports its last start id", func() error {
		if f.firstEra == f.era+abstentionEras {
			return errors.New("the home abstains, although its canceled start id has halted the original")
		}
		return nil
	})
}

// The returning validator 3 confirms the original, accepts its unit, and then registers the moved home.
func TestKnownIssueRestartedWaitingHomeHaltsItsOriginalAndAbstains(t *testing.T) {
	runTakeover := func(isRestarted bool) error {
		f := openStoppedHome(t, (*memfs.FS).CopyFiles, heavyWeight)
		if f.registerAt(1, 2); isRestarted {
			testutil.RequireNoError(t, f.Close())
			f = f.openWithWeight(f.config.FS.(*memfs.FS), heavyWeight)
			f.deliverProbeResponse(0, f.ownStart.id, 1)
			f.registerAt(1, 2)
		}
		if f.advanceTime(takeoverProbeTimeout); !f.needsRegistrationsBeyondQuorum() {
			t.Fatalf("isRestarted is %t, and the home does not wait for validator 3: %s", isRestarted, f.reason)
		}
		requestedID := f.ownStart.id
		f.HandleConnected(f.now, 3)
		f.suspendSigning(f.era, "validator 3 holds a unit of the original")
		f.deliverRegistration(requestedID, 3)

		original := newRegisteredFixture(t)
		original.setOwnWeight(heavyWeight)
		if original.deliverProbeResponse(original.now, requestedID, 1, 2, 3); original.getSigner() != nil {
			t.Fatalf("the original may sign after all peers have reported start id %+v", requestedID)
		}
		for range 8 {
			f.advanceTime(noQuorumDelay)
			f.deliverRegistration(f.ownStart.id, 1, 2, 3)
			f.deliverInventories(f.ownStart.id, 0, 1, 2, 3)
		}
		if f.getSigner() == nil {
			return errors.New("neither home may sign, although every validator has responded")
		}
		return nil
	}
	testutil.RequireNoError(t, runTakeover(false))
	testutil.ExpectFailure(t, "a home that waits under a canceled start id abstains for a unit of its original", func() error {
		return runTakeover(true)
	})
}
