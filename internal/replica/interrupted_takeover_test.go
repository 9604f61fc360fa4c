package replica

import (
	"errors"
	"testing"
	"time"

	"github.com/bulrush-network/bulrush/internal/peer/transport"
	"github.com/bulrush-network/bulrush/internal/testing/memfs"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

// newMovedFixture returns a home that was moved after a clean stop, and has begun its registration.
func newMovedFixture(t *testing.T, lastOldPeer transport.PeerID) startupFixture {
	f := newRegisteredFixture(t)
	testutil.RequireNoError(t, f.Close())
	f.config.FS = f.config.FS.(*memfs.FS).CopyFiles()
	return f.restartWithRegistration(lastOldPeer)
}

// startDuplicate returns the last argument of Config.SetConnectionsDisabled.
func (f startupFixture) startDuplicate() *bool {
	isDisabled := f.trackDisconnection()
	f.config.HasDuplicate = func() bool { return true }
	f.advanceTime(0)
	return isDisabled
}

func TestMovedHomeSignsAfterAHandshakeWithItsOriginalDuringTheRegistration(t *testing.T) {
	f := newMovedFixture(t, 0)
	isDisabled := f.startDuplicate()
	f.deliverRegistration(f.ownStart.id, 1, 2, 3)
	if f.deliverInventories(f.ownStart.id, 0, 1, 2); f.getSigner() != nil {
		t.Fatal("the home may sign without the inventory of validator 3")
	}
	f.deliverInventories(f.ownStart.id, 0, 3)
	if f.advanceTime(0); f.getSigner() == nil || *isDisabled {
		t.Errorf("the signer is %v and isDisabled is %t after all inventories, expected a signer and false", f.getSigner(), *isDisabled)
	}
}

func TestInterruptedTakeoverIsUnverifiedAfterACrash(t *testing.T) {
	f := newMovedFixture(t, 0)
	if f.startDuplicate(); !f.restartWithRegistration(0).isUnverifiedCopy {
		t.Error("isUnverifiedCopy is false")
	}
}

func TestMovedHomeAbstainsBesideItsOriginalIfNoThirdRegistersStarts(t *testing.T) {
	f := newMovedFixture(t, 2)
	if isDisabled := f.startDuplicate(); !*isDisabled || f.firstEra != f.era+abstentionEras {
		t.Errorf("isDisabled is %t and firstEra is %d, expected true and %d", *isDisabled, f.firstEra, f.era+abstentionEras)
	}
}

func TestInterruptedTakeoverCompletesAfterTheUpgradeOfAnOldPeer(t *testing.T) {
	f := newMovedFixture(t, 1)
	f.startDuplicate()
	f.deliverRegistration(f.ownStart.id, 2, 3)
	if f.deliverInventories(f.ownStart.id, 0, 2, 3); f.getSigner() != nil {
		t.Fatal("the home may sign without the inventory of validator 1")
	}
	f.config.LacksRegistration = func(transport.PeerID) bool { return false }
	if f.deliverInventories(startID{}, 0, 1); f.getSigner() != nil {
		t.Fatal("the home may sign before validator 1 has registered its start")
	}
	f.deliverInventories(f.ownStart.id, 0, 1)
	if f.advanceTime(0); f.getSigner() == nil {
		t.Error("the signer is nil after all inventories")
	}
}

func TestInterruptedTakeoverAwaitsAKnownUnitThatNoInventoryStates(t *testing.T) {
	f, _ := newTakeoverFixture(t)
	header := f.signOwnHeader()
	if f.isLogged(header) {
		t.Fatal("the log has the header")
	}
	f.handleUnknownOwnUnit(header)
	if f.deliverInventories(f.ownStart.id, 0, 1, 2, 3); f.getSigner() != nil {
		t.Error("the copy may sign without the unit of its original")
	}
}

// The original resumes while the moved home waits for validator 3, and replaces its connections.
func TestMovedHomeDoesNotRegisterWithResponsesOfReplacedConnections(t *testing.T) {
	for _, hasReconnected := range []bool{false, true} {
		f := newRegisteredFixture(t)
		testutil.RequireNoError(t, f.Close())
		config := newStartupFixture(t, false).config
		config.FS, config.LacksRegistration = f.config.FS.(*memfs.FS).CopyFiles(), f.config.LacksRegistration
		f = startupFixture{openReplica(t, config), t}
		f.deliverResponses(nil, 1, 2)
		if f.advanceTime(minTakeoverDuration / 2); hasReconnected {
			f.HandleConnected(f.now, 2)
		} else {
			f.config.Transport = disconnectedHost{config.Transport}
		}
		if f.advanceTime(minTakeoverDuration); f.registration != nil {
			t.Errorf("hasReconnected %t: the registration has begun before a further response", hasReconnected)
		}
		f.config.Transport = config.Transport
		f.deliverResponses(nil, 1, 2)
		if f.advanceTime(minTakeoverDuration); f.registration == nil {
			t.Errorf("hasReconnected %t: the registration has not begun after further responses", hasReconnected)
		}
	}
}

func TestKnownIssueInterruptedTakeoverWaitsForAnAbsentValidator(t *testing.T) {
	f := newMovedFixture(t, 0)
	f.startDuplicate()
	f.deliverRegistration(f.ownStart.id, 1, 2)
	f.deliverInventories(f.ownStart.id, 0, 1, 2)
	f.advanceTime(time.Minute)
	testutil.ExpectFailure(t, "an absent validator may hold a unit of the original, which the registration has halted", func() error {
		if f.getSigner() == nil {
			return errors.New("the moved home does not sign without the inventory of validator 3")
		}
		return nil
	})
}

// The core has the signer, and signs once its fetch has timed out.
func TestRegisteredMovedHomeSignsNothingAfterAHandshakeWithItsOriginal(t *testing.T) {
	// Without an own unit in the log, the unit of round 0 is due.
	f := newStartupFixture(t, true).restartWithRegistration(0)
	f.isMovedHome = true
	f.applyRegistrationResponse(1, f.ownStart.id, f.ownStart.id, f.now)
	f.applyRegistrationResponse(2, f.ownStart.id, f.ownStart.id, f.now)
	if f.advanceTime(0); f.getSigner() == nil || f.hasSigned {
		t.Fatalf("the signer is %v and hasSigned is %t, expected a signer and false", f.getSigner(), f.hasSigned)
	}
	f.startDuplicate()
	for range 4 {
		f.advanceTime(time.Minute)
	}
	if f.hasSigned {
		t.Error("the home has signed without any inventory")
	}
}
