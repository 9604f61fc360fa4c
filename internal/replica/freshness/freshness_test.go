package freshness

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/peer/transport"
	"github.com/bulrush-network/bulrush/internal/testing/testkit"
)

const stepDuration = 10 * time.Millisecond

type envelope struct {
	sender, receiver transport.PeerID
	encoded          []byte
}

// fixture has equal validators and one observer, which is connected to observerPeers. A message takes one step.
type fixture struct {
	t             *testing.T
	network       *chain.Network
	now           time.Duration
	observer      transport.PeerID
	observerPeers []transport.PeerID
	// configs has an element for each validator and the observer.
	configs []Config
	// isLinkCut may be nil.
	isLinkCut func(first, second transport.PeerID) bool
	// heights has an element for each validator and the observer.
	heights    []chain.Height
	eras       []chain.Era
	inTransit  []envelope
	sentCounts map[byte]int
	// modifyMessage may be nil. It returns nil to drop the message.
	modifyMessage func(envelope) []byte
}

type endpoint struct {
	transport.Transport
	fixture *fixture
	self    transport.PeerID
}

func (e endpoint) Send(peer transport.PeerID, _ transport.Lane, encoded []byte) {
	e.fixture.sentCounts[encoded[0]]++
	e.fixture.inTransit = append(e.fixture.inTransit, envelope{e.self, peer, encoded})
}

func (e endpoint) IsConnected(peer transport.PeerID) bool {
	if isCut := e.fixture.isLinkCut; isCut != nil && isCut(min(e.self, peer), max(e.self, peer)) {
		return false
	}
	return e.self != e.fixture.observer || slices.Contains(e.fixture.observerPeers, peer)
}

func newFixture(t *testing.T, validatorCount int) *fixture {
	network, signers := testkit.NewNetwork(slices.Repeat([]chain.Weight{1}, validatorCount), chain.GetDefaultParameters())
	f := &fixture{
		t: t, network: network, observer: transport.PeerID(validatorCount), observerPeers: []transport.PeerID{0, 1, 2, 3},
		heights: make([]chain.Height, validatorCount+1), eras: make([]chain.Era, validatorCount),
		sentCounts: map[byte]int{},
	}
	for index := range validatorCount + 1 {
		config := Config{
			Network: network, Self: transport.PeerID(index), Verifier: testkit.Verifier{}, Seed: uint64(index),
			Transport:    endpoint{fixture: f, self: transport.PeerID(index)},
			FindPosition: func() (Position, bool) { return Position{f.eras[index], f.heights[index]}, true },
			Reads:        NoReads{}, IsStandbyAt: func(transport.PeerID) bool { return false }, ReplacePeer: func(transport.PeerID) {},
			ReachesOnlyStandby: func(transport.PeerID) bool { return false },
		}
		if index < validatorCount {
			config.Signer = signers[index]
		}
		f.configs = append(f.configs, config)
	}
	return f
}

func FuzzDecodeMessage(f *testing.F) {
	network, _ := testkit.NewNetwork([]chain.Weight{1, 1, 1, 1}, chain.GetDefaultParameters())
	for _, seed := range []message{
		{kind: KindRequest, nonces: make([]nonce, 1)},
		{kind: KindQuery},
		{kind: KindStatement, statements: make([]statement, 1)},
		{kind: KindResponse, nonces: make([]nonce, 2), relayedNonces: [][]nonce{make([]nonce, 3)}, statements: make([]statement, 3)},
	} {
		f.Add(seed.encodeMessage())
	}
	f.Fuzz(func(t *testing.T, encoded []byte) {
		if decoded, err := decodeMessage(network.Validators, encoded); err == nil && !bytes.Equal(decoded.encodeMessage(), encoded) {
			t.Fatalf("message %x is encoded again as %x", encoded, decoded.encodeMessage())
		}
	})
}
