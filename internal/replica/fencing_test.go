package replica

import (
	"errors"
	"testing"

	"github.com/bulrush-network/bulrush/internal/consensus/wire"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

// reconnectOldPeer returns a registered validator to which validator 1, of an earlier release, has just connected.
func reconnectOldPeer(t *testing.T) startupFixture {
	f := newStartupFixture(t, true).restartWithRegistration(1)
	if f.deliverRegistration(f.ownStart.id, 2); !f.hasSigned {
		t.Fatal("the validator has not signed")
	}
	f.HandleConnected(f.now, 1)
	return f
}

func TestUnitsAreDelayedForAPeerThatCannotConfirmAStart(t *testing.T) {
	f := reconnectOldPeer(t)
	if f.advanceTime(oldPeerFencingDelay - 1); !f.isFenced(1, wire.KindUnits) {
		t.Error("the peer gets units before the others could report a later start")
	}
	if f.advanceTime(confirmationInterval); f.isFenced(1, wire.KindUnits) {
		t.Error("the peer gets no units after the delay")
	}
}

// Validators 2 and 3, which could report a later start, are silent.
func TestKnownIssueSupersededProcessSendsUnitsToAnOldPeer(t *testing.T) {
	f := reconnectOldPeer(t)
	f.advanceTime(2 * oldPeerFencingDelay)
	testutil.ExpectFailure(t, "a process that may be superseded sends units to a peer of an earlier release", func() error {
		if !f.isFenced(1, wire.KindUnits) {
			return errors.New("validator 1 gets units although no peer has confirmed the start since the stall")
		}
		return nil
	})
}

func TestKnownIssueReconnectedOldPeerGetsNoUnits(t *testing.T) {
	f := reconnectOldPeer(t)
	confirmation := f.ownStart.id.appendEncoding(f.ownStart.id.appendEncoding([]byte{kindRegistrationResponse}))
	testutil.RequireNoError(t, f.HandleMessage(f.now, 2, confirmation))
	f.advanceTime(oldPeerFencingDelay / 2)
	testutil.ExpectFailure(t, "an upgraded peer's confirmation does not end the delay for a peer of an earlier release", func() error {
		if f.isFenced(1, wire.KindUnits) {
			return errors.New("validator 1 gets no units although validator 2 has confirmed the start")
		}
		return nil
	})
}

// A copy can take over in less time than the original needs to detect a stall.
func TestNewConnectionNeedsAConfirmationWithoutAStall(t *testing.T) {
	f := reconnectOldPeer(t)
	// The validator's own units count as arrivals too.
	for range 10 {
		f.counters.UnitsAccepted++
		f.advanceTime(noQuorumDelay / 2)
	}
	if f.HandleConnected(f.now, 2); f.isDAGStalled() || !f.isFenced(2, wire.KindUnits) {
		t.Fatalf("isDAGStalled is %t and isFenced is %t, expected false and true", f.isDAGStalled(), f.isFenced(2, wire.KindUnits))
	}
	if f.deliverRegistration(f.ownStart.id, 2); f.isFenced(2, wire.KindUnits) {
		t.Error("the peer gets no units after its confirmation")
	}
}

// Validator 3 has no link to the copy, so it has not registered the later start.
func TestKnownIssueSupersededProcessSendsUnitsToAnUninformedPeer(t *testing.T) {
	f := newStartupFixture(t, true).restartWithRegistration(0)
	f.deliverRegistration(f.ownStart.id, 1, 2)
	f.HandleConnected(f.now, 3)
	f.deliverRegistration(startID{count: f.ownStart.id.count + 1}, 1)
	f.deliverRegistration(f.ownStart.id, 3)
	testutil.ExpectFailure(t, "a superseded process sends units to a peer that missed the takeover", func() error {
		if !f.isFenced(3, wire.KindUnits) {
			return errors.New("validator 3 gets units although validator 1 has reported a later start")
		}
		return nil
	})
}
