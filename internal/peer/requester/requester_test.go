package requester

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/peer/transport"
)

const (
	minTimeout = 100 * time.Millisecond
	maxTimeout = 4 * time.Second
	maxBackoff = 500 * time.Millisecond
)

func newTestRequester(weights []chain.Weight, seed uint64) *Requester[int] {
	return New[int](Config{
		Weights: weights, IsUsable: func(transport.PeerID) bool { return true },
		Random: rand.New(rand.NewPCG(seed, 0)), MaxInFlight: 3, MaxInFlightPerPeer: 1,
		MinTimeout: minTimeout, MaxTimeout: maxTimeout,
	})
}

// waitForRequest returns the next message of requester and its time.
func waitForRequest(
	t *testing.T, requester *Requester[int], now time.Duration, getRank func(int, transport.PeerID) Rank,
) (Request[int], time.Duration) {
	t.Helper()
	for {
		requests, deadline := requester.TakeDueRequests(now, getRank)
		if len(requests) != 0 {
			return requests[0], now
		}
		if deadline <= now || deadline == NoDeadline {
			t.Fatalf("deadline is %s at %s with an open request", deadline, now)
		}
		now = deadline
	}
}

func TestSilentHoldersDoNotTakeAllAttempts(t *testing.T) {
	const hostileCount, runCount = 90, 200
	weights := append(slices.Repeat([]chain.Weight{1}, hostileCount), 100, 100)
	getRank := func(_ int, peer transport.PeerID) Rank {
		if peer < hostileCount {
			return RankHolder
		}
		return RankOther
	}
	attemptCount := 0
	for seed := range uint64(runCount) {
		requester := newTestRequester(weights, seed)
		requester.AddRequest(0, 0)
		request, now := waitForRequest(t, requester, 0, getRank)
		if request.Peer >= hostileCount {
			t.Fatalf("the first attempt went to peer %d, expected a holder", request.Peer)
		}
		for request.Peer < hostileCount {
			request, now = waitForRequest(t, requester, now, getRank)
		}
		attemptCount += request.Attempt + 1
	}
	if attemptCount > 4*runCount {
		t.Errorf("%d requests took %d attempts, expected about 3 each", runCount, attemptCount)
	}
}

func TestSlowMinorityDoesNotRaiseTheTimeout(t *testing.T) {
	requester := newTestRequester([]chain.Weight{1, 1, 1, 1, 10}, 1)
	var now time.Duration
	for _, peer := range []transport.PeerID{4, 0, 1, 2, 3, 0, 1, 2, 3} {
		requester.AddRequestTo(0, peer, now)
		_, now = waitForRequest(t, requester, now, nil)
		now += 50 * time.Millisecond
		if peer != 4 {
			now += time.Second
		}
		requester.RecordResponse(now, 0, peer, OutcomeComplete)
	}
	if timeout := requester.GetTimeout(); timeout != 150*time.Millisecond {
		t.Errorf("timeout is %s, expected 150ms", timeout)
	}
}

func TestTimeoutDoublesWithoutResponsesAndLateResponseCounts(t *testing.T) {
	requester := newTestRequester([]chain.Weight{1, 1, 1}, 1)
	requester.AddRequest(0, 0)
	first, now := waitForRequest(t, requester, 0, nil)
	for range 20 {
		_, now = waitForRequest(t, requester, now, nil)
	}
	if requester.GetTimeout() != maxTimeout || !requester.IsAwaited(0, first.Peer) {
		t.Fatalf("timeout is %s, expected %s with the first peer awaited", requester.GetTimeout(), maxTimeout)
	}
	requester.RecordResponse(now, 0, first.Peer, OutcomeComplete)
	if _, deadline := requester.TakeDueRequests(now, nil); deadline != NoDeadline || requester.inFlightCount != 0 {
		t.Errorf("deadline is %s with %d attempts in flight after completion", deadline, requester.inFlightCount)
	}
}

// newDelayedRequester returns a requester whose timeout is maxTimeout after a slow response
// of peer 0, and the time of that response.
func newDelayedRequester(t *testing.T) (*Requester[int], time.Duration) {
	t.Helper()
	const responseTime = 1500 * time.Millisecond
	config := newTestRequester([]chain.Weight{5, 1, 1}, 1).config
	config.MaxBackoff, config.HalvesStaleTimeout = maxBackoff, true
	requester := New[int](config)
	requester.AddRequestTo(0, 0, 0)
	waitForRequest(t, requester, 0, nil)
	requester.RecordResponse(responseTime, 0, 0, OutcomeComplete)
	if timeout := requester.GetTimeout(); timeout != maxTimeout {
		t.Fatalf("timeout is %s after a response time of %s, expected %s", timeout, responseTime, maxTimeout)
	}
	return requester, responseTime
}

func TestSilentPeersDoNotPreserveTheTimeoutOfAPastDelay(t *testing.T) {
	excludeHonestPeer := func(_ int, peer transport.PeerID) Rank {
		if peer == 0 {
			return RankExcluded
		}
		return RankOther
	}
	for raisedMinTimeout, expectedIntervals := range map[time.Duration][]time.Duration{
		0:               {maxTimeout, 2 * time.Second, time.Second, maxBackoff, maxBackoff, maxBackoff, maxBackoff},
		3 * time.Second: {maxTimeout, 3 * time.Second, 3 * time.Second},
	} {
		requester, now := newDelayedRequester(t)
		requester.SetMinTimeout(raisedMinTimeout)
		requester.AddRequest(0, now)
		waitForRequest(t, requester, now, excludeHonestPeer)
		var intervals []time.Duration
		for range expectedIntervals {
			_, sentAt := waitForRequest(t, requester, now, excludeHonestPeer)
			intervals, now = append(intervals, sentAt-now), sentAt
		}
		if !slices.Equal(intervals, expectedIntervals) {
			t.Errorf("the intervals between attempts are %v, expected %v", intervals, expectedIntervals)
		}

		requester.AddRequestTo(1, 0, now)
		waitForRequest(t, requester, now, excludeHonestPeer)
		requester.RecordResponse(now+2*time.Second, 1, 0, OutcomeComplete)
		if timeout := requester.GetTimeout(); timeout != maxTimeout {
			t.Errorf("timeout is %s after another slow response, expected %s", timeout, maxTimeout)
		}
	}
}

func TestConcurrentAttemptsHalveTheTimeoutOnce(t *testing.T) {
	requester, start := newDelayedRequester(t)
	for key := range 3 {
		sentAt := start + time.Duration(key)*time.Millisecond
		requester.AddRequestTo(key, transport.PeerID(key), sentAt)
		waitForRequest(t, requester, sentAt, nil)
	}
	now := start + maxTimeout
	if requests, deadline := requester.TakeDueRequests(now, nil); len(requests) != 3 || deadline != now+maxTimeout/2 {
		t.Errorf("%d attempts with a deadline in %s, expected 3 and %s", len(requests), deadline-now, maxTimeout/2)
	}
}

func TestRefusalPostponesOnlyItsPeer(t *testing.T) {
	requester := newTestRequester([]chain.Weight{1, 1}, 1)
	requester.AddRequest(0, 0)
	first, _ := waitForRequest(t, requester, 0, nil)
	requester.RecordRefusal(0, 0, first.Peer, 3*time.Second)
	second, now := waitForRequest(t, requester, 0, nil)
	if second.Peer == first.Peer || now != 0 {
		t.Fatalf("the second attempt went to peer %d at %s, expected the other peer at once", second.Peer, now)
	}
	requester.RecordRefusal(0, 0, second.Peer, 2*time.Second)
	if third, now := waitForRequest(t, requester, 0, nil); third.Peer != second.Peer || now != 2*time.Second {
		t.Errorf("the third attempt went to peer %d at %s, expected peer %d at 2s", third.Peer, now, second.Peer)
	}
}

func TestAttemptsInFlightAreLimited(t *testing.T) {
	for peerCount, expectedCount := range map[int]int{2: 2, 8: 3} {
		requester := newTestRequester(slices.Repeat([]chain.Weight{1}, peerCount), 1)
		for key := range 10 {
			requester.AddRequest(key, 0)
		}
		requests, _ := requester.TakeDueRequests(0, nil)
		if len(requests) != expectedCount {
			t.Fatalf("%d peers got %d requests, expected %d", peerCount, len(requests), expectedCount)
		}
		requester.ResetPeer(requests[0].Peer)
		if repeated, _ := requester.TakeDueRequests(0, nil); len(repeated) != 1 || repeated[0].Key != 0 {
			t.Errorf("a new connection led to %v, expected one attempt for key 0", repeated)
		}
	}
}
