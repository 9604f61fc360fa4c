package replica

import (
	"bytes"
	"testing"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/chain/codec"
	"github.com/bulrush-network/bulrush/internal/consensus/wire"
	"github.com/bulrush-network/bulrush/internal/peer/transport"
	"github.com/bulrush-network/bulrush/internal/testing/testkit"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

// deliverRelayed delivers message from peer, signed by signer, and returns the relayed message that the validator then sends, or nil.
func (f startupFixture) deliverRelayed(peer transport.PeerID, signer chain.ValidatorIndex, message relayedMessage) []byte {
	sent := f.config.Connections.(*testHost).sent
	clear(sent)
	message.signature = testkit.NewSigner(int(signer)).Sign(message.buildSigningMessage(f.config.Network.ChainID))
	testutil.RequireNoError(f.t, f.HandleMessage(f.now, peer, message.encodeMessage()))
	return sent[KindRelayedMessage]
}

func TestRelayCannotForgeOrReplayAResponse(t *testing.T) {
	f := newStartupFixture(t, true)
	f.advanceTime(2 * maxRelayedResponseAge)
	valid := relayedMessage{source: 2, nonce: f.startup.nonce, requestedAt: f.now, inner: wire.Encode(fixtureEra, &wire.StartupResponse{Nonce: f.startup.nonce})}
	ofAnotherProcess, expired := valid, valid
	ofAnotherProcess.nonce, expired.requestedAt = f.startup.nonce+1, 0
	f.deliverRelayed(1, 1, valid)
	f.deliverRelayed(1, 2, ofAnotherProcess)
	if f.deliverRelayed(1, 2, expired); f.startup.responses[2] != nil {
		t.Fatal("a forged or replayed response counts")
	}
	if f.deliverRelayed(1, 2, valid); f.startup.responses[2] == nil {
		t.Error("a valid response does not count")
	}
}

func TestRelayedMessagesAreLimitedPerPeer(t *testing.T) {
	query := wire.Encode(fixtureEra, &wire.StartupQuery{})
	for name, message := range map[string]relayedMessage{
		"forwarded": {source: 1, target: 2, inner: query}, "responded to": {source: 2, inner: query},
	} {
		f, sentCount := newStartupFixture(t, true), 0
		for range 2 * relayBurst {
			if f.deliverRelayed(1, message.source, message) != nil {
				sentCount++
			}
		}
		if sentCount != relayBurst {
			t.Errorf("%d messages were %s, expected %d", sentCount, name, relayBurst)
		}
	}
}

func TestMessageTakesOnlyOneRelay(t *testing.T) {
	f := newStartupFixture(t, true)
	if f.deliverRelayed(1, 3, relayedMessage{source: 3, target: 2, inner: []byte{0}}) != nil || f.counters.Penalties != 1 {
		t.Errorf("the sender has %d penalties, expected 1 and no forwarded message", f.counters.Penalties)
	}
}

// unreachablePeerHost has no live connection to peer.
type unreachablePeerHost struct {
	transport.Transport
	peer transport.PeerID
}

func (h unreachablePeerHost) IsConnected(peer transport.PeerID) bool { return peer != h.peer }

func TestRelayedInventoryStatesNoStallWhileAConnectionCanDeliverAUnit(t *testing.T) {
	f := newStartupFixture(t, true)
	f.advanceTime(time.Minute)
	host := f.getHost()
	requestIsStalled := func() bool {
		f.handleRelayedRequest(&relayedMessage{relay: 1, source: 2, inner: f.encodeInventoryRequest()})
		response, err := decodeRelayedMessage(f.validators, host.sent[KindRelayedMessage])
		testutil.RequireNoError(t, err)
		return readInventory(codec.NewReader(response.inner[1:]), f.validators.Len()).isStalled
	}
	if requestIsStalled() {
		t.Fatal("the inventory states a stall beside a live connection")
	}
	if f.config.Transport = (unreachablePeerHost{host, 2}); !requestIsStalled() {
		t.Error("the inventory states no stall after the connection was closed")
	}
}

func FuzzRelayedMessage(f *testing.F) {
	for _, kind := range []byte{
		wire.KindStartupQuery, wire.KindStartupResponse, kindInventoryRequest, kindInventoryResponse,
	} {
		f.Add((&relayedMessage{source: 2, inner: []byte{kind, 0}}).encodeMessage()[1:])
	}
	f.Add((&relayedMessage{source: 2, inner: wire.Encode(fixtureEra, &wire.StartupQuery{})}).encodeMessage()[1:])
	f.Fuzz(func(t *testing.T, body []byte) {
		fixture, encoded := newStartupFixture(t, true), append([]byte{KindRelayedMessage}, body...)
		message, err := decodeRelayedMessage(fixture.validators, encoded)
		if err != nil {
			return
		}
		if !bytes.Equal(message.encodeMessage(), encoded) {
			t.Fatal("the decoded message has another encoding")
		}
		message.nonce = fixture.startup.nonce
		fixture.deliverRelayed(1, message.source, *message)
		fixture.advanceTime(time.Second)
	})
}

func TestRelayedStartupResponseStatesALossOfData(t *testing.T) {
	query := relayedMessage{source: 2, inner: wire.Encode(fixtureEra, &wire.StartupQuery{})}
	for _, hasLog := range []bool{true, false} {
		f := newStartupFixture(t, hasLog)
		relayed, err := decodeRelayedMessage(f.validators, f.deliverRelayed(1, 2, query))
		testutil.RequireNoError(t, err)
		if _, response, err := wire.Decode(f.config.Network, relayed.inner); err != nil || response.(*wire.StartupResponse).HasLostData == hasLog {
			t.Errorf("hasLog is %t, but the response is %+v with error %v", hasLog, response, err)
		}
	}
}
