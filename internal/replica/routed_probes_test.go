package replica

import (
	"bytes"
	"errors"
	"slices"
	"testing"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/testing/testkit"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

// routedFixture is connected to validators 1 and 2, but not to 3.
type routedFixture struct {
	startupFixture
	host *testHost
}

func newRoutedFixture(t *testing.T, hasLinkShortage bool) routedFixture {
	f := newRegisteredFixture(t)
	host := f.config.Transport.(*testHost)
	f.config.Transport, f.hasLinkShortage = unreachablePeerHost{host, 3}, hasLinkShortage
	return routedFixture{f, host}
}

// deliverRouted delivers probe from validator 1, and reports whether the validator then sends a routed probe or response.
func (f routedFixture) deliverRouted(signer int, probe routedProbe) bool {
	clear(f.host.sent)
	probe.message.signature = testkit.NewSigner(signer).Sign(probe.message.buildSigningMessage(f.config.Network.ChainID))
	testutil.RequireNoError(f.t, f.HandleMessage(f.now, 1, probe.encodeMessage()))
	f.respondToRegistrations()
	return f.host.sent[KindRoutedProbe] != nil
}

func newRoutedProbe(source, target chain.ValidatorIndex, routeLength int) routedProbe {
	return routedProbe{
		route:   slices.Repeat([]chain.ValidatorIndex{source}, routeLength),
		message: &relayedMessage{source: source, target: target, inner: encodeProbe(0)},
	}
}

func TestOnlyARelayWithALinkShortageForwardsToAnotherRelay(t *testing.T) {
	response := newRoutedProbe(2, 3, 2)
	response.isResponse, response.message.inner = true, []byte{kindRegistrationResponse}
	for _, hasLinkShortage := range []bool{false, true} {
		for _, probe := range []routedProbe{newRoutedProbe(1, 3, maxRouteLength-1), response} {
			if isForwarded := newRoutedFixture(t, hasLinkShortage).deliverRouted(1, probe); isForwarded != hasLinkShortage {
				t.Errorf("hasLinkShortage is %t and isResponse is %t, but isForwarded is %t", hasLinkShortage, probe.isResponse, isForwarded)
			}
		}
	}
}

func TestRoutedProbesAreLimitedPerPeer(t *testing.T) {
	f := newRoutedFixture(t, false)
	for index := range 2 * relayBurst {
		if isForwarded := f.deliverRouted(1, newRoutedProbe(1, 2, 0)); isForwarded != (index < relayBurst) {
			t.Fatalf("isForwarded is %t for probe %d with a burst of %d", isForwarded, index, relayBurst)
		}
	}
}

func TestOnlyASignedRoutedProbeGetsAResponse(t *testing.T) {
	f, probe := newRoutedFixture(t, true), newRoutedProbe(3, 0, maxRouteLength)
	if f.deliverRouted(1, probe) || !f.deliverRouted(3, probe) {
		t.Error("a forged probe has a response, or a valid one has none")
	}
	probe.message.inner = encodeRegistrationRequest(startID{count: 1})
	if f.deliverRouted(3, probe) || f.peerStarts[3].count != 0 {
		t.Error("a routed registration has a response, or is recorded")
	}
}

func TestKnownIssueConfirmationTakesAtMostEightRelays(t *testing.T) {
	isForwarded := newRoutedFixture(t, true).deliverRouted(1, newRoutedProbe(1, 3, maxRouteLength))
	testutil.ExpectFailure(t, "maxRouteLength limits the traffic that one message causes", func() error {
		if !isForwarded {
			return errors.New("the ninth relay drops a probe")
		}
		return nil
	})
}

func FuzzRoutedProbe(f *testing.F) {
	f.Add(newRoutedProbe(3, 0, 2).encodeMessage()[1:])
	f.Add(newRoutedProbe(1, 3, 0).encodeMessage()[1:])
	f.Add(routedProbe{isResponse: true, message: &relayedMessage{source: 1, target: 2, inner: []byte{kindRegistrationResponse}}}.encodeMessage()[1:])
	f.Fuzz(func(t *testing.T, body []byte) {
		fixture, encoded := newRoutedFixture(t, true), append([]byte{KindRoutedProbe}, body...)
		probe, err := decodeRoutedProbe(fixture.validators, encoded)
		if err != nil {
			return
		}
		if !bytes.Equal(probe.encodeMessage(), encoded) {
			t.Fatal("the decoded probe has another encoding")
		}
		fixture.deliverRouted(int(probe.message.source), probe)
	})
}
