package freshness

import (
	"bytes"
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/peer/transport"
	"github.com/bulrush-network/bulrush/internal/testing/testkit"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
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
	monitor       *Monitor
	collectors    []*Collector
	// configs has an element for each validator and the observer.
	configs []Config
	// isLinkCut may be nil.
	isLinkCut func(first, second transport.PeerID) bool
	// heights has an element for each validator and the observer.
	heights      []chain.Height
	lags         []time.Duration
	lacksSupport []bool
	inTransit    []envelope
	sentCounts   map[byte]int
	// modifyMessage may be nil. It returns nil to drop the message.
	modifyMessage func(envelope) []byte
	isFresh       bool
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
		heights: make([]chain.Height, validatorCount+1), lags: make([]time.Duration, validatorCount),
		lacksSupport: make([]bool, validatorCount), sentCounts: map[byte]int{},
	}
	for index := range validatorCount + 1 {
		config := Config{
			Network: network, Self: transport.PeerID(index), Verifier: testkit.Verifier{}, Seed: uint64(index),
			Transport: endpoint{fixture: f, self: transport.PeerID(index)},
			GetHeight: func() chain.Height { return f.heights[index] }, GetLag: func() time.Duration { return f.lags[index] },
			LacksSupport: func(peer transport.PeerID) bool { return f.lacksSupport[peer] },
		}
		if index == validatorCount {
			f.monitor = NewMonitor(config)
		} else {
			config.Signer = signers[index]
			f.collectors = append(f.collectors, NewCollector(config))
		}
		f.configs = append(f.configs, config)
	}
	return f
}

// runFor returns the time for which the observer was fresh.
func (f *fixture) runFor(duration time.Duration) (freshDuration time.Duration) {
	for end := f.now + duration; f.now < end; f.now += stepDuration {
		arrived := f.inTransit
		f.inTransit = nil
		for _, each := range arrived {
			if f.modifyMessage != nil {
				each.encoded = f.modifyMessage(each)
			}
			switch {
			case each.encoded == nil:
			case each.receiver == f.observer:
				testutil.RequireNoError(f.t, f.monitor.HandleMessage(each.sender, each.encoded))
			default:
				testutil.RequireNoError(f.t, f.collectors[each.receiver].HandleMessage(f.now, each.sender, each.encoded))
			}
		}
		for _, collector := range f.collectors {
			collector.Advance(f.now)
		}
		if f.isFresh, _ = f.monitor.CheckFreshness(f.now); f.isFresh {
			freshDuration += stepDuration
		}
	}
	return freshDuration
}

func (f *fixture) connectPeers(peers ...transport.PeerID) {
	f.observerPeers = peers
	for _, peer := range peers {
		f.monitor.HandleConnected(peer)
	}
}

func TestFreshnessNeedsTheHeightsOfOverAThird(t *testing.T) {
	f := newFixture(t, 12)
	for index := 4; index < 12; index++ {
		f.heights[index] = 7
	}
	if freshDuration := f.runFor(20 * time.Second); freshDuration != 0 {
		t.Fatalf("fresh for %s at the height of exactly a third", freshDuration)
	}
	f.heights[f.observer] = 7
	if f.runFor(stepDuration); !f.isFresh {
		t.Fatal("not fresh at the height of all validators")
	}
}

func TestStatedLagShortensFreshness(t *testing.T) {
	f := newFixture(t, 4)
	f.lags = []time.Duration{0, 6 * time.Second, time.Hour, time.Hour}
	f.runFor(100 * time.Millisecond)
	f.observerPeers = nil
	if freshDuration := f.runFor(MaxAge); freshDuration < 3*time.Second || freshDuration > 4*time.Second {
		t.Fatalf("fresh for %s, expected MaxAge less the second-lowest lag of 6s", freshDuration)
	}
}

func TestReplayedStatementsDoNotRenewFreshness(t *testing.T) {
	f := newFixture(t, 7)
	var recorded *message
	f.modifyMessage = func(sent envelope) []byte {
		decoded, err := decodeMessage(f.network.Validators, sent.encoded)
		if testutil.RequireNoError(t, err); decoded.kind != KindResponse {
			return sent.encoded
		}
		if recorded == nil {
			recorded = decoded
		}
		decoded.statements = recorded.statements
		return decoded.encodeMessage()
	}
	if freshDuration := f.runFor(3 * MaxAge); freshDuration == 0 || freshDuration > MaxAge {
		t.Fatalf("fresh for %s, expected only the first response to count", freshDuration)
	}
}

// Three of the four peers drop the requests, and a further 37 validators send invalid signatures.
func TestHostileValidatorsDoNotInterruptFreshness(t *testing.T) {
	f := newFixture(t, 300)
	f.modifyMessage = func(sent envelope) []byte {
		switch {
		case sent.receiver < 3:
			return nil
		case sent.encoded[0] == KindStatement && sent.sender > 3 && sent.sender <= 40:
			return append(sent.encoded[:len(sent.encoded)-len(chain.Signature{})], bytes.Repeat([]byte{1}, len(chain.Signature{}))...)
		}
		return sent.encoded
	}
	f.runFor(5 * time.Second)
	if freshDuration := f.runFor(time.Minute); freshDuration != time.Minute {
		t.Fatalf("fresh for %s of 1m", freshDuration)
	}
}

func TestEarlierReleasesExemptOnlyWithOverAThird(t *testing.T) {
	f := newFixture(t, 12)
	for index := range f.lacksSupport {
		f.lacksSupport[index] = true
	}
	f.connectPeers(0, 1, 2, 3)
	if freshDuration := f.runFor(MaxAge); freshDuration != 0 {
		t.Fatalf("fresh for %s although only a third lacks support", freshDuration)
	}
	f.monitor.config.ReplacePeer = func(transport.PeerID) { f.connectPeers(1, 2, 3, 4) }
	if f.runFor(time.Second); !f.isFresh {
		t.Fatal("not exempt after the replacement of a peer")
	}
	// The observer learns of the upgrade of validator 0 from its statement.
	f.lacksSupport[0], f.lacksSupport[11] = false, false
	f.connectPeers(11)
	if f.runFor(time.Second); f.isFresh {
		t.Fatal("still exempt after an upgrade")
	}
}

// The observer has replaced one peer of an earlier release. Each further replacement connects the next validator.
func TestObserverWithUpgradedPeersSearchesWhileAnExemptionIsPossible(t *testing.T) {
	for name, each := range map[string]struct {
		upgradedCount, expectedReplacementCount int
		lag                                     time.Duration
	}{
		"a third is upgraded":       {upgradedCount: 20, expectedReplacementCount: 36},
		"over a third is upgraded":  {upgradedCount: 21},
		"two-thirds have no quorum": {upgradedCount: 40, expectedReplacementCount: 36, lag: time.Hour},
	} {
		f, replacementCount := newFixture(t, 60), 0
		for index := range f.lacksSupport {
			f.lacksSupport[index], f.lags[index] = index >= each.upgradedCount, each.lag
		}
		f.connectPeers(0, 1, 2, 59)
		f.connectPeers(0, 1, 2, 3)
		f.monitor.config.ReplacePeer = func(peer transport.PeerID) {
			if peer != f.observerPeers[3] {
				t.Fatalf("%s: peer %d was replaced, expected the last of %v", name, peer, f.observerPeers)
			}
			replacementCount++
		}
		for f.now < MaxAge {
			f.runFor(stepDuration)
			if next := transport.PeerID(3 + replacementCount); next != f.observerPeers[3] {
				f.connectPeers(0, 1, 2, next)
			}
		}
		if f.isFresh != (each.lag == 0) || replacementCount != each.expectedReplacementCount {
			t.Errorf("%s: isFresh is %t after %d replacements, expected %t after %d",
				name, f.isFresh, replacementCount, each.lag == 0, each.expectedReplacementCount)
		}
	}
}

func TestSearchKeepsAnUpgradedPeerThatConnectsAgain(t *testing.T) {
	f := newFixture(t, 12)
	for index := range f.lacksSupport {
		f.lacksSupport[index] = index > 3
	}
	for _, peer := range []transport.PeerID{3, 4, 3} {
		f.connectPeers(0, 1, 2, peer)
	}
	f.monitor.config.ReplacePeer = func(peer transport.PeerID) { t.Fatalf("peer %d was replaced", peer) }
	f.runFor(MaxAge)
}

func TestKnownIssueObserverOfTheFirstUpgradedValidatorsWaitsForARotation(t *testing.T) {
	f, replacementCount := newFixture(t, 12), 0
	for index := range f.lacksSupport {
		f.lacksSupport[index] = index > 3
	}
	f.connectPeers(0, 1, 2, 3)
	f.monitor.config.ReplacePeer = func(transport.PeerID) { replacementCount++ }
	f.runFor(MaxAge)
	testutil.ExpectFailure(t, "the search for an exemption starts at the first peer of an earlier release", func() error {
		if !f.isFresh && replacementCount == 0 {
			return errors.New("the observer is not fresh and has replaced no peer")
		}
		return nil
	})
}

// Validators 0 to 4 run an earlier release. The observer holds no block.
func TestKnownIssueObserverOfEarlierVersionsIsExemptFromFreshness(t *testing.T) {
	f := newFixture(t, 12)
	for index := range f.lacksSupport {
		f.lacksSupport[index], f.heights[index] = index <= 4, 1000
	}
	f.connectPeers(0, 1, 2, 3)
	f.connectPeers(1, 2, 3, 4)
	f.runFor(2 * MaxAge)
	testutil.ExpectFailure(t, "nothing bounds the age of an observer's state while over a third signs no statements", func() error {
		if f.isFresh {
			return errors.New("the observer is fresh at height 0 of 1000")
		}
		return nil
	})
}

func TestRequestAndQueryFloodsAreRateLimited(t *testing.T) {
	f := newFixture(t, 4)
	f.observerPeers = nil
	request, query := message{kind: KindRequest, nonces: make([]nonce, 1)}, message{kind: KindQuery}
	for range 10 * time.Second / stepDuration {
		f.inTransit = append(f.inTransit, envelope{f.observer, 0, request.encodeMessage()},
			envelope{f.observer, 1, query.encodeMessage()}, envelope{2, 1, query.encodeMessage()})
		f.runFor(stepDuration)
	}
	if queryCount, statementCount := f.sentCounts[KindQuery], f.sentCounts[KindStatement]; queryCount != 60 || statementCount > 60+22 {
		t.Fatalf("%d queries and %d statements in 20 intervals, expected 60 and at most 82", queryCount, statementCount)
	}
}

func FuzzDecodeMessage(f *testing.F) {
	network, _ := testkit.NewNetwork([]chain.Weight{1, 1, 1, 1}, chain.GetDefaultParameters())
	for _, seed := range []message{
		{kind: KindRequest, nonces: make([]nonce, 1)},
		{kind: KindQuery},
		{kind: KindStatement, statements: make([]statement, 1)},
		{kind: KindResponse, nonces: make([]nonce, 2), statements: make([]statement, 3)},
	} {
		f.Add(seed.encodeMessage())
		seed.isReadIndex = true
		f.Add(seed.encodeMessage())
	}
	f.Fuzz(func(t *testing.T, encoded []byte) {
		if decoded, err := decodeMessage(network.Validators, encoded); err == nil && !bytes.Equal(decoded.encodeMessage(), encoded) {
			t.Fatalf("message %x is encoded again as %x", encoded, decoded.encodeMessage())
		}
	})
}

func TestCollectorCannotLowerAStatedHeightOrLag(t *testing.T) {
	for name, modifyStatement := range map[string]func(*statement){
		"height": func(signed *statement) { signed.height = 0 },
		"lag":    func(signed *statement) { signed.lag = 0 },
	} {
		f := newFixture(t, 4)
		f.heights, f.lags = slices.Repeat([]chain.Height{7}, 5), slices.Repeat([]time.Duration{time.Second}, 4)
		f.modifyMessage = func(sent envelope) []byte {
			decoded, err := decodeMessage(f.network.Validators, sent.encoded)
			testutil.RequireNoError(t, err)
			for index := range decoded.statements {
				modifyStatement(&decoded.statements[index])
			}
			return decoded.encodeMessage()
		}
		if freshDuration := f.runFor(MaxAge); freshDuration != 0 {
			t.Errorf("fresh for %s with a modified %s, expected 0", freshDuration, name)
		}
		if f.modifyMessage = nil; f.runFor(MaxAge) == 0 {
			t.Error("not fresh with unmodified statements")
		}
	}
}
