package replica

import (
	"bytes"
	"testing"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/consensus/wire"
	"github.com/bulrush-network/bulrush/internal/peer/transport"
	"github.com/bulrush-network/bulrush/internal/storage/blockstore/blockstoretest"
	"github.com/bulrush-network/bulrush/internal/testing/testkit"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

// singleLinkHost is connected only to validator 1.
type singleLinkHost struct{ *testHost }

func (singleLinkHost) IsConnected(peer transport.PeerID) bool { return peer == 1 }

func newSingleLinkFixture(t *testing.T) startupFixture {
	f := newStartupFixture(t, true).restartWithRegistration(0)
	f.config.Transport = singleLinkHost{f.config.Transport.(*testHost)}
	return f
}

// deliverEnvelope returns the envelope that the replica sends as a result, or nil.
func (f startupFixture) deliverEnvelope(sender transport.PeerID, signerIndex int, envelope startupEnvelope) []byte {
	sent := f.config.Transport.(singleLinkHost).sent
	delete(sent, kindStartupEnvelope)
	testutil.RequireNoError(f.t, f.HandleMessage(f.now, sender, envelope.encodeSigned(f.config.Network.ChainID, testkit.NewSigner(signerIndex))))
	return sent[kindStartupEnvelope]
}

func TestRelayCannotForgeOrReplayARegistrationResponse(t *testing.T) {
	f := newSingleLinkFixture(t)
	response := f.ownStart.id.appendEncoding(f.ownStart.id.appendEncoding([]byte{kindRegistrationResponse}))
	f.deliverEnvelope(1, 1, startupEnvelope{origin: 2, nonce: f.nonce, message: response})
	f.deliverEnvelope(1, 2, startupEnvelope{origin: 2, nonce: f.nonce + 1, message: response})
	if f.registration.hasResponse(2) {
		t.Fatal("a response with another signer or nonce was accepted")
	}
	if f.deliverEnvelope(1, 2, startupEnvelope{origin: 2, nonce: f.nonce, message: response}); !f.registration.hasResponse(2) {
		t.Error("the authentic response was ignored")
	}
}

func TestRelayedRegistrationIsDurableBeforeItsResponse(t *testing.T) {
	f, id := newSingleLinkFixture(t), startID{count: 5, token: 1}
	request := startupEnvelope{origin: 2, message: id.appendEncoding([]byte{kindRegistrationRequest})}
	if f.deliverEnvelope(1, 2, request) != nil {
		t.Fatal("the response precedes the sync")
	}
	f.advanceTime(minRegistrySyncInterval)
	if f.deliverEnvelope(1, 2, request) == nil {
		t.Fatal("the repeated request has no response")
	}
	if registered := f.restartWithRegistration(0).peerStarts[2]; registered != id {
		t.Errorf("registered id is %+v after a power loss, expected %+v", registered, id)
	}
}

func TestRelayedRegistrationOfAConnectedValidatorIsIgnored(t *testing.T) {
	f, id := newSingleLinkFixture(t), startID{count: 5, token: 1}
	if f.deliverEnvelope(2, 1, startupEnvelope{origin: 1, message: id.appendEncoding([]byte{kindRegistrationRequest})}); f.peerStarts[1] == id {
		t.Error("a start was registered while another process with its key is connected")
	}
}

func TestRelayForwardsOnlyEnvelopesOfTheirSenderWithinTheBudget(t *testing.T) {
	f, envelope := newSingleLinkFixture(t), startupEnvelope{origin: 2, target: 1, message: []byte{wire.KindStartupQuery}}
	if f.deliverEnvelope(3, 2, envelope) != nil {
		t.Error("an envelope was forwarded a second time")
	}
	forwardedCount := 0
	for range 100 {
		if f.deliverEnvelope(2, 2, envelope) != nil {
			forwardedCount++
		}
	}
	if forwardedCount != envelopeBurst {
		t.Errorf("%d envelopes were forwarded, expected %d", forwardedCount, envelopeBurst)
	}
}

func FuzzStartupEnvelope(f *testing.F) {
	validators, seed := blockstoretest.NewChain(f, 4, 1, 1).Network.Validators, startupEnvelope{origin: 1, message: []byte{wire.KindStartupQuery}}
	f.Add(seed.encodeSigned(chain.Hash{}, testkit.NewSigner(1)))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		decoded, err := decodeStartupEnvelope(validators, encoded)
		if err == nil && !bytes.Equal(append(decoded.encodeContent(), decoded.signature[:]...)[1:], encoded[1:]) {
			t.Errorf("%x decodes to %+v", encoded, decoded)
		}
	})
}
