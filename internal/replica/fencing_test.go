package replica

import (
	"errors"
	"testing"

	"github.com/bulrush-network/bulrush/internal/consensus/wire"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

// reconnectOldPeer returns a stalled, registered validator to which validator 1, of an earlier release, has just connected.
func reconnectOldPeer(t *testing.T) startupFixture {
	f := newStartupFixture(t, true).restartWithRegistration(1)
	if f.deliverRegistration(f.ownStart.id, 2); !f.hasSigned || !f.mayBeSuperseded() {
		t.Fatal("the validator has not signed and stalled")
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
