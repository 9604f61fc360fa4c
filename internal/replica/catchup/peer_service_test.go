package catchup

import (
	"math"
	"testing"
	"time"

	"github.com/bulrush-network/bulrush/internal/peer/transport"
	"github.com/bulrush-network/bulrush/internal/storage/blockstore/blockstoretest"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

func (l *liveChain) setOutOfService(peer int, pollCount *int) {
	l.behaviors[peer] = func(key request, sent *response) time.Duration {
		if key.query == queryCommits {
			sent.content = outOfServiceContent
			*pollCount++
		}
		return 0
	}
}

func TestPeersThatAreOutOfServiceDoNotInterruptAFollower(t *testing.T) {
	live, pollCount := newLiveChain(t, 600, 100, time.Second, true), 0
	clear(live.sources[5:])
	live.setOutOfService(3, &pollCount)
	live.setOutOfService(4, &pollCount)
	for live.runToHeight(5); live.source.GetHeight() < 600; live.runToHeight(live.source.GetHeight() + 1) {
		if !live.client.IsRecent() || live.client.IsPeerOutOfService(1) || live.client.IsPeerOutOfService(2) {
			t.Fatalf("at %s the follower is not recent, or counts peer 1 or 2 as out of service", live.now)
		}
	}
	if maxCount := int(live.now/outOfServiceBackoff) + 2; pollCount == 0 || pollCount > maxCount {
		t.Errorf("peers 3 and 4 got %d polls, expected 1 to %d", pollCount, maxCount)
	}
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
