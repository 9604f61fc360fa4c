package replica

import (
	"bytes"
	"testing"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/consensus/wire"
	"github.com/bulrush-network/bulrush/internal/peer/transport"
	"github.com/bulrush-network/bulrush/internal/testing/testkit"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

// deliverRelayed delivers message from peer, signed by signer, and returns the relayed message that the validator then sends, or nil.
func (f startupFixture) deliverRelayed(peer transport.PeerID, signer chain.ValidatorIndex, message relayedMessage) []byte {
	sent := f.config.Transport.(*testHost).sent
	clear(sent)
	message.signature = testkit.NewSigner(int(signer)).Sign(message.buildSigningMessage(f.config.Network.ChainID))
	testutil.RequireNoError(f.t, f.HandleMessage(f.now, peer, message.encodeMessage()))
	return sent[KindRelayedMessage]
}

func TestRelayCannotForgeOrReplayAResponse(t *testing.T) {
	f := newStartupFixture(t, true)
	f.advanceTime(2 * maxRelayedResponseAge)
	valid := relayedMessage{source: 2, nonce: f.nonce, requestedAt: f.now, inner: wire.Encode(fixtureEra, &wire.StartupResponse{Nonce: f.nonce})}
	ofAnotherProcess, expired := valid, valid
	ofAnotherProcess.nonce, expired.requestedAt = f.nonce+1, 0
	f.deliverRelayed(1, 1, valid)
	f.deliverRelayed(1, 2, ofAnotherProcess)
	if f.deliverRelayed(1, 2, expired); f.responses[2] != nil {
		t.Fatal("a forged or replayed response counts")
	}
	if f.deliverRelayed(1, 2, valid); f.responses[2] == nil {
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

func TestConnectedValidatorGetsNoRelayedInventory(t *testing.T) {
	f := newStartupFixture(t, true)
	if f.deliverRelayed(1, 2, relayedMessage{source: 2, inner: f.encodeInventoryRequest()}) != nil {
		t.Error("the validator has sent an inventory while another process with the requester's key may be connected")
	}
}

func TestRelayedRegistrationSupersedesAnEarlierConnection(t *testing.T) {
	f := newRegisteredFixture(t)
	deliverUnits := func() uint64 {
		receivedBytes := f.traffic[2].ReceivedBytes
		testutil.RequireNoError(t, f.HandleMessage(f.now, 2, wire.Encode(fixtureEra, &wire.UnitResponse{})))
		return f.traffic[2].ReceivedBytes - receivedBytes
	}
	testutil.RequireNoError(t, f.HandleMessage(f.now, 2, encodeRegistrationRequest(startID{count: 1})))
	f.advanceTime(minRegistrySyncInterval)
	laterRequest := encodeRegistrationRequest(startID{count: 2})
	if f.deliverRelayed(1, 2, relayedMessage{source: 2, inner: laterRequest}); deliverUnits() != 0 {
		t.Error("the validator takes units from the connection of the earlier start")
	}
	if testutil.RequireNoError(t, f.HandleMessage(f.now, 2, laterRequest)); deliverUnits() == 0 {
		t.Error("the validator drops units from the connection of the later start")
	}
}

func FuzzRelayedMessage(f *testing.F) {
	for _, kind := range []byte{
		wire.KindStartupQuery, wire.KindStartupResponse, kindRegistrationRequest, kindRegistrationResponse, kindInventoryRequest, kindInventoryResponse,
	} {
		f.Add((&relayedMessage{source: 2, inner: []byte{kind, 0}}).encodeMessage()[1:])
	}
	f.Add((&relayedMessage{source: 2, inner: encodeRegistrationRequest(startID{count: 1})}).encodeMessage()[1:])
	f.Fuzz(func(t *testing.T, body []byte) {
		fixture, encoded := newStartupFixture(t, true).restartWithRegistration(0), append([]byte{KindRelayedMessage}, body...)
		message, err := decodeRelayedMessage(fixture.validators, encoded)
		if err != nil {
			return
		}
		if !bytes.Equal(message.encodeMessage(), encoded) {
			t.Fatal("the decoded message has another encoding")
		}
		message.nonce = fixture.nonce
		fixture.deliverRelayed(1, message.source, *message)
		fixture.advanceTime(minRegistrySyncInterval)
	})
}
