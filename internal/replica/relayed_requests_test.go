package replica

import (
	"bytes"
	"testing"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/chain/codec"
	"github.com/bulrush-network/bulrush/internal/consensus/wire"
	"github.com/bulrush-network/bulrush/internal/peer/transport"
	"github.com/bulrush-network/bulrush/internal/testing/memfs"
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

// keepConnection gives the validator one connection that only Config.CloseConnection reports, and returns whether it is open.
func (f startupFixture) keepConnection() *bool {
	isOpen := new(true)
	f.config.CloseConnection = func(transport.PeerID) bool {
		defer func() { *isOpen = false }()
		return *isOpen
	}
	return isOpen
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
	isOpen, host := f.keepConnection(), f.config.Transport.(*testHost)
	requestIsStalled := func() bool {
		f.handleRelayedRequest(&relayedMessage{relay: 1, source: 2, inner: f.encodeInventoryRequest()})
		response, err := decodeRelayedMessage(f.validators, host.sent[KindRelayedMessage])
		testutil.RequireNoError(t, err)
		return readInventory(codec.NewReader(response.inner[1:]), f.validators.Len()).isStalled
	}
	if requestIsStalled() || !*isOpen {
		t.Fatalf("isOpen is %t for a live connection, expected true and no stall", *isOpen)
	}
	if f.config.Transport = (unreachablePeerHost{host, 2}); requestIsStalled() || *isOpen {
		t.Fatalf("isOpen is %t for a stalled connection, expected false and no stall", *isOpen)
	}
	if !requestIsStalled() {
		t.Error("the inventory states no stall after the connection was closed")
	}
}

func TestRelayedRegistrationClosesAnEarlierConnection(t *testing.T) {
	f := newRegisteredFixture(t)
	isOpen := f.keepConnection()
	deliverUnits := func() uint64 {
		receivedBytes := f.traffic[2].ReceivedBytes
		testutil.RequireNoError(t, f.HandleMessage(f.now, 2, wire.Encode(fixtureEra, &wire.UnitResponse{})))
		return f.traffic[2].ReceivedBytes - receivedBytes
	}
	request := relayedMessage{source: 2, inner: encodeRegistrationRequest(startID{count: 2})}
	if f.deliverRelayed(1, 2, request); *isOpen || deliverUnits() != 0 {
		t.Fatal("the connection of the earlier start is open, or its queued units are handled")
	}
	f.advanceTime(minRegistrySyncInterval)
	*isOpen = true
	f.HandleConnected(f.now, 2)
	if f.deliverRelayed(1, 2, request); !*isOpen || deliverUnits() == 0 {
		t.Error("a replayed request has closed the next connection, or its units are dropped")
	}
}

func TestMovedHomeRelaysItsRegistrationBeyondItsQuorum(t *testing.T) {
	f := newRegisteredFixture(t)
	testutil.RequireNoError(t, f.Close())
	f.config.FS = f.config.FS.(*memfs.FS).CopyFiles()
	f = f.restartWithRegistration(0)
	for _, peer := range []transport.PeerID{1, 2} {
		response := f.ownStart.id.appendEncoding(f.ownStart.id.appendEncoding([]byte{kindRegistrationResponse}))
		testutil.RequireNoError(t, f.HandleMessage(f.now, peer, response))
	}
	f.advanceTime(0)
	sent := f.config.Transport.(*testHost).sent
	clear(sent)
	if f.advanceTime(2 * relayInterval); !f.isRegistered() || sent[KindRelayedMessage] == nil {
		t.Errorf("isRegistered is %t, expected true and a relayed request for validator 3", f.isRegistered())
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

func TestRelayedConfirmationCountsFromTheTimeOfItsRequest(t *testing.T) {
	f := newRegisteredFixture(t)
	response := f.ownStart.id.appendEncoding(f.ownStart.id.appendEncoding([]byte{kindRegistrationResponse}))
	deliverConfirmations := func(requestedAt time.Duration) {
		for _, source := range []chain.ValidatorIndex{1, 2} {
			f.deliverRelayed(3, source, relayedMessage{source: source, nonce: f.nonce, requestedAt: requestedAt, inner: response})
		}
		f.advanceTime(0)
	}
	pausedAt := f.now
	f.config.GetTime, f.pauseCheckedAt = func() time.Duration { return f.now }, f.now
	f.advanceTime(minPauseDuration)
	deliverConfirmations(pausedAt)
	f.requireFence(3, true, "after responses to requests from before the pause")
	deliverConfirmations(f.now)
	f.requireFence(3, false, "after responses to requests from after the pause")
}

func TestValidatorWithoutSigningStateIgnoresARelayedStartupQuery(t *testing.T) {
	query := relayedMessage{source: 2, inner: wire.Encode(fixtureEra, &wire.StartupQuery{})}
	for _, hasLog := range []bool{true, false} {
		if hasResponded := newStartupFixture(t, hasLog).deliverRelayed(1, 2, query) != nil; hasResponded != hasLog {
			t.Errorf("hasLog is %t, but hasResponded is %t", hasLog, hasResponded)
		}
	}
}
