package replica

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/peer/transport"
	"github.com/bulrush-network/bulrush/internal/testing/memfs"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

// Beside three peers of weight 1, heavyWeight is a quorum with any one of them, and soleQuorumWeight with none.
const heavyWeight, soleQuorumWeight = 4, 7

// openWithWeight starts a process on fileSystem in which validator 0 has weight.
func (f startupFixture) openWithWeight(fileSystem *memfs.FS, weight chain.Weight) startupFixture {
	config := newStartupFixture(f.t, false).config
	config.FS, config.Seed = fileSystem, f.config.Seed+1
	config.LacksRegistration = func(transport.PeerID) bool { return false }
	opened := startupFixture{openReplica(f.t, config), f.t}
	opened.setOwnWeight(weight)
	return opened
}

func (f startupFixture) setOwnWeight(weight chain.Weight) {
	f.validators = new(*f.validators)
	f.validators.Weights, f.validators.TotalWeight = []chain.Weight{weight, 1, 1, 1}, weight+3
}

// openStoppedHome stops a registered validator cleanly, and starts the result of copyDisk.
func openStoppedHome(t *testing.T, copyDisk func(*memfs.FS) *memfs.FS, weight chain.Weight) startupFixture {
	f := newRegisteredFixture(t)
	testutil.RequireNoError(t, f.Close())
	return f.openWithWeight(copyDisk(f.config.FS.(*memfs.FS)), weight)
}

// registerAt delivers the start-up and registration responses of peers, and reports whether the validator may then sign.
func (f startupFixture) registerAt(peers ...transport.PeerID) bool {
	f.deliverResponses(nil, peers...)
	f.advanceTime(minTakeoverDuration)
	f.deliverRegistration(f.ownStart.id, peers...)
	return f.getSigner() != nil
}

func TestMovedHeavyHomeSignsOnlyOnceItsOriginalHasNoQuorum(t *testing.T) {
	for weight, requiredPeerCount := range map[chain.Weight]int{1: 2, 2: 2, 3: 2, heavyWeight: 3, soleQuorumWeight: 3} {
		for peerCount := 1; peerCount <= 3; peerCount++ {
			f := openStoppedHome(t, (*memfs.FS).CopyFiles, weight)
			if maySign := f.registerAt([]transport.PeerID{1, 2, 3}[:peerCount]...); maySign != (peerCount >= requiredPeerCount) {
				t.Errorf("weight %d: maySign is %t after %d registrations, expected true from %d", weight, maySign, peerCount, requiredPeerCount)
			}
		}
	}
}

func TestRestartedHeavyValidatorSignsWithAQuorum(t *testing.T) {
	f := newRegisteredFixture(t)
	if !f.openWithWeight(f.config.FS.(*memfs.FS).Clone(), heavyWeight).registerAt(1) {
		t.Error("the signer is nil after the registration of a quorum")
	}
}

func TestMovedHeavyHomeAwaitsAbsentPeersUntilConfirmMove(t *testing.T) {
	f := openStoppedHome(t, (*memfs.FS).CopyFiles, heavyWeight)
	fileSystem := f.config.FS.(*memfs.FS)
	for _, isClean := range []bool{false, true, true} {
		// A clean stop can add a registration.
		if f.registerAt(1, 2); f.registerAt(1, 2) || !strings.Contains(f.reason, "confirm-moved-home") {
			t.Fatalf("the signer is %v and the reason is %q, expected nil and the command", f.getSigner(), f.reason)
		}
		if isClean {
			testutil.RequireNoError(t, f.Close())
		}
		fileSystem.Crash()
		f = f.openWithWeight(fileSystem, heavyWeight)
	}
	testutil.RequireNoError(t, f.Close())
	testutil.RequireNoError(t, ConfirmMove(fileSystem, signingDirectory))
	if !f.openWithWeight(fileSystem, heavyWeight).registerAt(1) {
		t.Error("the signer is nil after ConfirmMove")
	}
}

func TestSoleQuorumDelaysItsStartupAfterAMoveOrWithoutAResponse(t *testing.T) {
	moved, restarted := openStoppedHome(t, (*memfs.FS).CopyFiles, soleQuorumWeight), openStoppedHome(t, (*memfs.FS).Clone, soleQuorumWeight)
	moved.deliverResponses(nil, 1, 2, 3)
	restarted.config.Transport = disconnectedHost{restarted.config.Transport}
	restarted.advanceTime(0)
	for _, f := range []startupFixture{moved, restarted} {
		f.advanceTime(minTakeoverDuration - 1)
		f.requireState(awaitingRemainingPeers, 0)
		f.advanceTime(1)
		f.requireState(startupComplete, 0)
	}
}

func newPausedSoleQuorumFixture(t *testing.T) startupFixture {
	f := newRegisteredFixture(t)
	f.setOwnWeight(soleQuorumWeight)
	f.config.GetTime, f.pauseCheckedAt = func() time.Duration { return f.now }, f.now
	if f.advanceTime(minTakeoverDuration); f.getSigner() != nil {
		t.Fatal("the validator may sign directly after a pause")
	}
	return f
}

func TestPausedSoleQuorumSignsAfterATimeoutWithoutResponses(t *testing.T) {
	f := newPausedSoleQuorumFixture(t)
	if f.countUnitsSignedIn(missingConfirmationTimeout); f.getSigner() == nil {
		t.Error("the signer is nil after missingConfirmationTimeout")
	}
}

func TestPausedSoleQuorumSignsNothingUntilALaterStartIsRefuted(t *testing.T) {
	f := newPausedSoleQuorumFixture(t)
	f.deliverProbeResponse(f.now, startID{count: f.ownStart.id.count + 1}, 1, 2)
	if f.countUnitsSignedIn(time.Minute); f.getSigner() != nil || !strings.Contains(f.reason, "later start") {
		t.Fatalf("the signer is %v and the reason is %q, expected nil and the report of a later start", f.getSigner(), f.reason)
	}
	if f.deliverConfirmation(3); f.getSigner() == nil {
		t.Error("the signer is nil after the confirmation of validator 3")
	}
}

// A higher count at a peer would be a later start than that of an original that returns.
func TestRestartsOfAWaitingHeavyHomeKeepItsStartID(t *testing.T) {
	for _, weight := range []chain.Weight{heavyWeight, soleQuorumWeight} {
		f := openStoppedHome(t, (*memfs.FS).CopyFiles, weight)
		f.registerAt(1, 2)
		expectedID := f.ownStart.id
		for range 2 {
			testutil.RequireNoError(t, f.Close())
			f = f.openWithWeight(f.config.FS.(*memfs.FS), weight)
			if f.registerAt(1, 2); f.registerAt(1, 2) || f.ownStart.id != expectedID {
				t.Fatalf("weight %d: the signer is %v with start id %+v, expected nil and %+v", weight, f.getSigner(), f.ownStart.id, expectedID)
			}
		}
		if f.registerAt(3); !f.registerAt(1, 2, 3) {
			t.Errorf("weight %d: the signer is nil after all registrations: %s", weight, f.reason)
		}
	}
}

func TestWaitingSoleQuorumAbstainsBesideItsOriginal(t *testing.T) {
	f := openStoppedHome(t, (*memfs.FS).CopyFiles, soleQuorumWeight)
	if f.registerAt(1, 2); !f.needsRegistrationsBeyondQuorum() {
		t.Fatalf("the home does not wait for validator 3: %s", f.reason)
	}
	if isDisabled := f.startDuplicate(); !*isDisabled || f.firstEra != f.era+abstentionEras || f.registration != nil {
		t.Errorf("isDisabled is %t, firstEra is %d and registration is %+v, expected true, %d and nil",
			*isDisabled, f.firstEra, f.registration, f.era+abstentionEras)
	}
}

// The waiting moved home registers at the returning validator 3 directly after that confirmation.
func TestFirstConfirmationOfAReturningPeerRefutesNoTakeover(t *testing.T) {
	for _, isTakenOver := range []bool{false, true} {
		f := newPausedSoleQuorumFixture(t)
		registered := startID{count: f.ownStart.id.count + 1}
		f.deliverProbeResponse(f.now, registered, 1, 2)
		f.HandleConnected(f.now, 3)
		f.deliverConfirmation(3)
		if f.countUnitsSignedIn(minTakeoverDuration); f.getSigner() != nil {
			t.Fatal("the validator may sign after the first confirmation of validator 3")
		}
		if !isTakenOver {
			registered = f.ownStart.id
		}
		f.deliverProbeResponse(f.confirmations[3].requestedAt, registered, 3)
		if f.countUnitsSignedIn(time.Minute); (f.getSigner() == nil) != isTakenOver {
			t.Errorf("isTakenOver is %t, and the signer is %v", isTakenOver, f.getSigner())
		}
	}
}

// Validator 3 confirms the original, and registers the moved home before it has a new unit of the original.
func TestKnownIssueLastPeerReleasesBothHomesOfASoleQuorum(t *testing.T) {
	original, moved := newPausedSoleQuorumFixture(t), openStoppedHome(t, (*memfs.FS).CopyFiles, soleQuorumWeight)
	moved.registerAt(1, 2)
	original.deliverProbeResponse(original.now, moved.ownStart.id, 1, 2)
	original.HandleConnected(original.now, 3)
	if original.countUnitsSignedIn(minTakeoverDuration); !original.isTakeoverSuspected() || moved.getSigner() != nil {
		t.Fatal("expected both homes to wait for validator 3")
	}
	original.deliverConfirmation(3)
	moved.registerAt(3)
	testutil.ExpectFailure(t, "a confirmation does not keep a peer from registering a later start", func() error {
		if original.getSigner() != nil && moved.getSigner() != nil {
			return errors.New("both homes may sign after the return of validator 3")
		}
		return nil
	})
}

func TestOneConfirmationEndsTheWaitAfterASecondMove(t *testing.T) {
	f := openStoppedHome(t, (*memfs.FS).CopyFiles, heavyWeight)
	f.registerAt(1, 2)
	testutil.RequireNoError(t, f.Close())
	fileSystem := f.config.FS.(*memfs.FS).CopyFiles()
	if f = f.openWithWeight(fileSystem, heavyWeight); f.registerAt(1, 2) || !f.needsRegistrationsBeyondQuorum() {
		t.Fatalf("the home does not wait for validator 3: %s", f.reason)
	}
	testutil.RequireNoError(t, f.Close())
	testutil.RequireNoError(t, ConfirmMove(fileSystem, signingDirectory))
	if !f.openWithWeight(fileSystem, heavyWeight).registerAt(1) {
		t.Error("the signer is nil after ConfirmMove")
	}
}

// The moved home registers at validator 3 after the original has resumed signing, but before any peer has cited a new unit.
func TestKnownIssueSoleQuorumWithholdsUnitsFromAllPeers(t *testing.T) {
	f := newPausedSoleQuorumFixture(t)
	laterID := startID{count: f.ownStart.id.count + 1}
	f.deliverProbeResponse(f.now, laterID, 1, 2)
	f.countUnitsSignedIn(missingConfirmationTimeout)
	if f.deliverConfirmation(3); f.getSigner() == nil || f.isUnconfirmed(3) {
		t.Fatal("expected a signer and no fence after the confirmation of validator 3")
	}
	peers := []transport.PeerID{1, 2, 3}
	for _, peer := range peers {
		f.HandleConnected(f.now, peer)
		f.deliverProbeResponse(f.now, laterID, peer)
	}
	f.countUnitsSignedIn(time.Minute)
	testutil.ExpectFailure(t, "peers below a third of the weight can neither halt a start nor refute a later one", func() error {
		if f.getSigner() != nil && len(slices.DeleteFunc(peers, f.isUnconfirmed)) == 0 {
			return errors.New("the validator may sign, but sends its units to no peer")
		}
		return nil
	})
}
