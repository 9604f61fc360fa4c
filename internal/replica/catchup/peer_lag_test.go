package catchup

import (
	"math"
	"testing"
	"time"

	"github.com/bulrush-network/bulrush/internal/peer/transport"
	"github.com/bulrush-network/bulrush/internal/storage/blockstore/blockstoretest"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

func (l *liveChain) setStatedLag(peer int, lag time.Duration) {
	l.behaviors[peer] = func(key request, sent *response) time.Duration {
		if key.query == queryCommits {
			sent.content = encodeLag(lag)
		}
		return 0
	}
}

// Peer 2 never states a lag, which counts only while peer 1 confirms it.
func TestPeersCountAsLaggingOnlyIfAllOfThemLag(t *testing.T) {
	live := newLiveChain(t, 400, 100, 100*time.Millisecond, true)
	for peer := 3; peer < len(live.behaviors); peer++ {
		live.setStatedLag(peer, LagCatchingUp)
	}
	for live.runToHeight(50); live.source.GetHeight() < 300; live.runToHeight(live.source.GetHeight() + 1) {
		if live.client.HasLaggingPeers() {
			t.Fatalf("HasLaggingPeers is true at %s, although peer 1 is current", live.now)
		}
	}
	live.setStatedLag(1, 5*time.Second)
	if live.runToHeight(350); !live.client.HasLaggingPeers() {
		t.Fatal("HasLaggingPeers is false 5s after the last peer began to lag")
	}
	live.setStatedLag(1, 0)
	if live.runToHeight(400); live.client.HasLaggingPeers() || len(live.penalized) != 0 {
		t.Fatalf("HasLaggingPeers is true 5s after peer 1 became current, with penalties %v", live.penalized)
	}
}

// Peer 1 has the same blocks as the lagging peers and states no lag, as a liar or an earlier release does.
func TestOnePeerThatDeniesTheLagDoesNotMakeAFollowerCurrent(t *testing.T) {
	for peerCount := 2; peerCount <= 4; peerCount++ {
		for seed := range uint64(8) {
			live := newLiveChain(t, 150, 100, 100*time.Millisecond, true)
			clear(live.sources[1+peerCount:])
			live.startClient(seed, true, nil)
			for peer := 2; peer <= peerCount; peer++ {
				live.setStatedLag(peer, 20*time.Second)
			}
			for live.source.GetHeight() < 150 {
				if live.runToHeight(live.source.GetHeight() + 1); live.client.isCurrent && !live.client.HasLaggingPeers() {
					t.Fatalf("peerCount %d, seed %d: the follower is current at %s", peerCount, seed, live.now)
				}
			}
			if height := live.node.GetHeight(); height < 140 {
				t.Fatalf("peerCount %d, seed %d: height is %d, expected at least 140", peerCount, seed, height)
			}
		}
	}
}

func TestTwoPeersThatStateAFalseLagDoNotInterruptAFollower(t *testing.T) {
	live := newLiveChain(t, 600, 100, time.Second, true)
	clear(live.sources[5:])
	live.setStatedLag(3, LagNoQuorum)
	live.setStatedLag(4, LagNoQuorum)
	for live.runToHeight(5); live.source.GetHeight() < 600; live.runToHeight(live.source.GetHeight() + 1) {
		if live.client.HasLaggingPeers() {
			t.Fatalf("HasLaggingPeers is true at %s, although peers 1 and 2 are current", live.now)
		}
	}
}

func TestLagBehindLaggingPeersGrowsBetweenPolls(t *testing.T) {
	live := newLiveChain(t, 80, 100, 100*time.Millisecond, true)
	for peer := range live.behaviors {
		live.setStatedLag(peer, 2*time.Second)
	}
	if live.runToHeight(50); live.client.HasLaggingPeers() {
		t.Fatal("HasLaggingPeers is true at a lag of 2s")
	}
	live.setExtraDelay(noDeadline)
	if live.runToHeight(75); !live.client.HasLaggingPeers() {
		t.Fatal("HasLaggingPeers is false after a further 2.5s without a response")
	}
}

// The blocks stop at 5 s. The only response after that states LagNoQuorum, as in a short pause of a third of the weight.
func TestTimeBetweenPollsCountsOnceTowardsTheLag(t *testing.T) {
	live := newLiveChain(t, 100, 100, 100*time.Millisecond, true)
	live.runToHeight(50)
	hasStatedLag := false
	for peer := range live.behaviors {
		live.behaviors[peer] = func(key request, sent *response) time.Duration {
			if key.query != queryCommits || live.now < 6*time.Second || hasStatedLag {
				return time.Minute
			}
			sent.content, hasStatedLag = encodeLag(LagNoQuorum), true
			return 0
		}
	}
	for live.source.GetHeight() < 100 {
		live.runToHeight(live.source.GetHeight() + 1)
		age := live.now - live.client.reached.learnedAt
		if expected := age >= maxCurrentLag; live.client.HasLaggingPeers() != expected {
			t.Fatalf("HasLaggingPeers is %t for a state that was current %s ago", !expected, age)
		}
	}
	if !live.client.HasPeersWithoutQuorum() {
		t.Error("HasPeersWithoutQuorum is false 5s after the last block")
	}
}

func FuzzDecodeLag(f *testing.F) {
	f.Add(encodeLag(LagNoQuorum))
	f.Fuzz(func(t *testing.T, content []byte) {
		if lag := decodeLag(content); lag < 0 || decodeLag(encodeLag(lag)) != min(lag, LagNoQuorum) {
			t.Fatalf("content %x decodes to %s", content, lag)
		}
	})
}

// newStoppedChain returns a follower that holds all blocks, and is connected to validators 1 to peerCount.
func newStoppedChain(t *testing.T, validatorCount, peerCount int) *fixture {
	blocks := blockstoretest.NewChain(t, validatorCount, 10, 100)
	f := newFixture(t, openNode(t, blockstoretest.Node{Chain: blocks}, 10), openNode(t, blockstoretest.Node{Chain: blocks}, 10), 1)
	clear(f.sources[1+peerCount:])
	f.startClient(1, true, nil)
	return f
}

func TestFollowerOfAStoppedChainReplacesPeersUntilAThirdAgrees(t *testing.T) {
	f, nextPeer := newStoppedChain(t, 19, 4), transport.PeerID(5)
	f.client.config.ReplacePeer = func(peer transport.PeerID) {
		f.sources[peer], f.sources[nextPeer] = nil, f.sources[peer]
		nextPeer++
	}
	testutil.RequireNoError(t, f.runUntil(3*time.Second, func() bool { return f.client.isCurrent }))
}

func TestFollowerBecomesCurrentBesideAPeerThatAwaitsItsStartupQuorum(t *testing.T) {
	f := newStoppedChain(t, 4, 3)
	f.behaviors[3] = func(key request, sent *response) time.Duration {
		if key.query == queryRange {
			sent.last = math.MaxUint64
		}
		return 0
	}
	testutil.RequireNoError(t, f.runUntil(3*time.Second, func() bool { return f.client.isCurrent }))
}

func TestFollowerBecomesCurrentBesidePausedPeers(t *testing.T) {
	live := newLiveChain(t, 150, 100, 100*time.Millisecond, true)
	clear(live.sources[5:])
	live.setExtraDelay(noDeadline)
	live.behaviors[1] = nil
	if live.runToHeight(100); !live.client.isCurrent {
		t.Errorf("the follower is not current at height %d of 100", live.node.GetHeight())
	}
}

// An observer replaces its peers early only while it stays in no_quorum.
func TestOneCurrentPeerDoesNotInterruptNoQuorum(t *testing.T) {
	live := newLiveChain(t, 200, 100, 100*time.Millisecond, true)
	clear(live.sources[5:])
	for peer := 2; peer <= 4; peer++ {
		live.setStatedLag(peer, LagNoQuorum)
	}
	for live.runToHeight(100); live.source.GetHeight() < 200; live.runToHeight(live.source.GetHeight() + 1) {
		if !live.client.HasPeersWithoutQuorum() {
			t.Fatalf("HasPeersWithoutQuorum is false at %s", live.now)
		}
	}
}

// Peers 3 and 4 have restarted in a minority partition, and peers 1 and 2 have under a third of the weight.
func TestFollowerOfAGrowingChainReplacesPeersThatAwaitTheirStartupQuorum(t *testing.T) {
	live := newLiveChain(t, 150, 100, 100*time.Millisecond, true)
	clear(live.sources[5:])
	live.startClient(1, true, nil)
	for _, peer := range []int{3, 4} {
		live.behaviors[peer] = func(key request, sent *response) time.Duration {
			if key.query == queryRange {
				sent.last = math.MaxUint64
			}
			return 0
		}
	}
	isReplaced := map[transport.PeerID]bool{}
	live.client.config.ReplacePeer = func(peer transport.PeerID) { isReplaced[peer], live.behaviors[peer] = true, nil }
	if live.runToHeight(40); !live.client.isCurrent || len(isReplaced) == 0 || isReplaced[1] || isReplaced[2] {
		t.Errorf("isCurrent is %t at %s after the replacement of %v, expected that of peer 3 or 4", live.client.isCurrent, live.now, isReplaced)
	}
}
