package replica

import (
	"testing"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/testing/testkit"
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
	if f.deliverResponses(laterHeader, 1); *isDisabled {
		t.Fatal("the responses of less than a third have disabled the connections")
	}
	f.deliverResponses(f.signOwnHeader(), 2)
	if f.deliverResponses(laterHeader, 1); !*isDisabled || f.isStarted() {
		t.Errorf("isDisabled is %t and isStarted is %t, expected true and false", *isDisabled, f.isStarted())
	}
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
