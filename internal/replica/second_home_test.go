package replica

import (
	"errors"
	"testing"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/consensus/wire"
	"github.com/bulrush-network/bulrush/internal/testing/testkit"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

// trackDisconnection returns the last argument of Config.SetConnectionsDisabled.
func (f startupFixture) trackDisconnection() *bool {
	isDisabled := new(false)
	f.config.SetConnectionsDisabled = func(value bool) { *isDisabled = value }
	return isDisabled
}

func TestOnlyAUnitBeyondTheWindowDisconnectsASecondHome(t *testing.T) {
	f := newStartupFixture(t, false)
	isDisabled, reported := f.trackDisconnection(), f.signOwnHeader()
	f.deliverResponses(reported, 1, 2, 3)
	deliverOwnHeader := func(distance uint32) {
		f.handleUnknownOwnUnit(&chain.Header{Body: reported.Body, Sequence: reported.Sequence + distance})
		f.advanceTime(0)
	}
	window := f.config.Network.Parameters.Window
	if deliverOwnHeader(window); *isDisabled {
		t.Fatal("a unit that an ended process may have signed has disabled the connections")
	}
	if deliverOwnHeader(window + 1); !*isDisabled {
		t.Fatal("the connections are enabled after a unit beyond the window")
	}
	f.advanceTime(secondHomeDisconnection)
	if deliverOwnHeader(window + 1); *isDisabled {
		t.Error("the connections are disabled after the timeout, although the other process has signed nothing more")
	}
}

func TestSecondHomeWithoutAStartupQuorumDisconnects(t *testing.T) {
	f := newStartupFixture(t, false)
	isDisabled := f.trackDisconnection()
	laterHeader := testkit.NewCertificate(f.config.Network, fixtureEra+abstentionEras, chain.Commit{}, 1).Headers[0]
	f.deliverResponses(f.signOwnHeader(), 1)
	f.deliverResponses(laterHeader, 1)
	if f.advanceTime(lateResponseTimeout); *isDisabled {
		t.Fatal("the responses of less than a third have disabled the connections")
	}
	f.deliverResponses(f.signOwnHeader(), 2)
	f.deliverResponses(laterHeader, 1)
	if f.advanceTime(lateResponseTimeout); !*isDisabled || f.isStarted() {
		t.Errorf("isDisabled is %t and isStarted is %t, expected true and false", *isDisabled, f.isStarted())
	}
}

// newUnderstatedFixture returns the only process with its key. Validator 1 is hostile and 2 lags, so both
// have responded without lastHeader, which an ended process has signed.
func newUnderstatedFixture(t *testing.T) (f startupFixture, isDisabled *bool, lastHeader *chain.Header) {
	f = newStartupFixture(t, false)
	isDisabled = f.trackDisconnection()
	f.deliverResponses(nil, 1, 2)
	return f, isDisabled, testkit.NewCertificate(f.config.Network, fixtureEra+abstentionEras, chain.Commit{}, 1).Headers[0]
}

func TestLateResponseWithAnEarlierProcessesHeaderCausesNoDisconnection(t *testing.T) {
	for _, isRevealedBefore := range []bool{false, true} {
		f, isDisabled, lastHeader := newUnderstatedFixture(t)
		if isRevealedBefore {
			f.deliverResponses(lastHeader, 1)
			f.advanceTime(lateResponseTimeout - 1)
		}
		testutil.RequireNoError(t, f.HandleMessage(f.now, 3, wire.Encode(lastHeader.Body.Era, &wire.StartupResponse{Nonce: f.nonce, Header: lastHeader})))
		f.advanceTime(0)
		if f.advanceTime(lateResponseTimeout); *isDisabled {
			t.Errorf("isRevealedBefore %t: the connections are disabled", isRevealedBefore)
		}
	}
}

func TestDisconnectionWithoutAStartupQuorumIsShortAndNeedsAHigherHeader(t *testing.T) {
	f, isDisabled, lastHeader := newUnderstatedFixture(t)
	f.deliverResponses(lastHeader, 1)
	if f.advanceTime(lateResponseTimeout); !*isDisabled {
		t.Fatal("the connections are enabled after lateResponseTimeout")
	}
	f.advanceTime(minSecondHomeDisconnection)
	f.deliverResponses(nil, 1, 2)
	f.deliverResponses(lastHeader, 1)
	if f.advanceTime(lateResponseTimeout); *isDisabled {
		t.Error("the connections are disabled after minSecondHomeDisconnection")
	}
}

// Validator 3 is unreachable, and validator 1 replays the units of the ended process as if it were running.
func TestKnownIssueReplayedUnitsDisconnectAValidatorWithoutAStartupQuorum(t *testing.T) {
	f, isDisabled, lastHeader := newUnderstatedFixture(t)
	f.deliverResponses(lastHeader, 1)
	f.advanceTime(lateResponseTimeout)
	testutil.ExpectFailure(t, "without a quorum's responses, replayed units look like those of a second process", func() error {
		if *isDisabled {
			return errors.New("the only process with the key has disconnected")
		}
		return nil
	})
}

func TestSecondHomeRepeatsItsStartupAfterADisconnection(t *testing.T) {
	f, hasDuplicate := newStartupFixture(t, false), true
	f.trackDisconnection()
	f.deliverResponses(nil, 1, 2, 3)
	f.config.HasDuplicate = func() bool { return hasDuplicate }
	f.advanceTime(0)
	hasDuplicate = false
	f.advanceTime(0)
	f.requireState(awaitingQuorum, fixtureEra+abstentionEras)
	if !f.lacksSigningState() {
		t.Error("the start-up would end without an abstention")
	}
}

func TestSupersededProcessDisconnectsForGood(t *testing.T) {
	f := newRegisteredFixture(t)
	isDisabled := f.trackDisconnection()
	f.deliverRegistration(startID{count: f.ownStart.id.count + 1}, 1, 2)
	if f.advanceTime(2 * secondHomeDisconnection); !*isDisabled {
		t.Error("the connections are enabled")
	}
}

func TestEvidenceAgainstTheOwnKeyDisablesValidatorConnections(t *testing.T) {
	f := newRegisteredFixture(t)
	isDisabled := f.trackDisconnection()
	f.addEvidence(&chain.Evidence{First: f.signOwnHeader(), Second: f.signOwnHeader()})
	if f.advanceTime(2 * secondHomeDisconnection); !*isDisabled {
		t.Error("the connections are enabled")
	}
}

func TestSigningProcessKeepsItsConnectionsBesideADuplicate(t *testing.T) {
	f := newRegisteredFixture(t)
	isDisabled := f.trackDisconnection()
	f.config.HasDuplicate = func() bool { return true }
	if f.advanceTime(0); *isDisabled {
		t.Error("the connections are disabled")
	}
}

func TestForgedHeaderInARepeatedResponseCausesNoDisconnection(t *testing.T) {
	f, isDisabled, forged := newUnderstatedFixture(t)
	forged.Signature[20]++
	f.deliverResponses(forged, 1)
	if f.advanceTime(lateResponseTimeout); *isDisabled {
		t.Error("the connections are disabled")
	}
}

func TestAbstainingCopyOfASoleQuorumDisconnects(t *testing.T) {
	f := newStartupFixture(t, true)
	f.setOwnWeight(soleQuorumWeight)
	isDisabled, reported := f.trackDisconnection(), f.signOwnHeader()
	f.deliverResponses(reported, 1, 2, 3)
	window := f.config.Network.Parameters.Window
	for _, distance := range []uint32{window, window + 1} {
		f.handleUnknownOwnUnit(&chain.Header{Body: reported.Body, Sequence: reported.Sequence + distance})
		f.advanceTime(0)
		if f.advanceTime(lateResponseTimeout); *isDisabled != (distance > window) || !f.isAbstaining() {
			t.Fatalf("isDisabled is %t and isAbstaining is %t at distance %d with a window of %d", *isDisabled, f.isAbstaining(), distance, window)
		}
	}
	if f.advanceTime(minSecondHomeDisconnection); *isDisabled || f.getSigner() != nil {
		t.Errorf("isDisabled is %t and the signer is %v after the timeout, expected false and nil", *isDisabled, f.getSigner())
	}
}
