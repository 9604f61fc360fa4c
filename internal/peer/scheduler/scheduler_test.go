package scheduler

import (
	"slices"
	"testing"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/peer/tokenbucket"
	"github.com/bulrush-network/bulrush/internal/peer/transport"
)

const peerCount = 300

// fixture has connections that send nothing until the test clears unsentBytes.
type fixture struct {
	*Scheduler
	unsentBytes [peerCount]int
	recipients  []transport.PeerID
}

func newFixture() *fixture {
	created := &fixture{}
	created.Scheduler = New(slices.Repeat([]chain.Weight{1}, peerCount), created)
	return created
}

func (*fixture) IsConnected(peer transport.PeerID) bool     { return peer < peerCount }
func (f *fixture) GetUnsentBytes(peer transport.PeerID) int { return f.unsentBytes[peer] }

func (f *fixture) sendMessage(peer transport.PeerID, message []byte) {
	f.unsentBytes[peer] += len(message)
	f.recipients = append(f.recipients, peer)
}

func buildFullResponse(maxBytes int) ([]byte, int) { return make([]byte, maxBytes), 0 }

func TestWindowDoesNotGrowAsPriorityFalls(t *testing.T) {
	for class := ClassControl + 1; class < ClassCount; class++ {
		if classLimits[class].maxUnsentBytes > classLimits[class-1].maxUnsentBytes {
			t.Errorf("class %s has a larger window than class %s", class, class-1)
		}
	}
}

func TestLowerClassWaitsForHigherClassOnly(t *testing.T) {
	for first, expectedCount := range map[Class]uint64{ClassFetch: 0, ClassCatchUp: 1} {
		f, second := newFixture(), ClassFetch+ClassCatchUp-first
		for peer := range transport.PeerID(20) {
			f.EnqueueResponse(0, peer, first, buildFullResponse)
		}
		if f.SendResponses(0, first, f.sendMessage) == NoDeadline {
			t.Fatalf("class %s sent %d responses without filling the window", first, len(f.recipients))
		}
		f.EnqueueResponse(0, 100, second, buildFullResponse)
		f.SendResponses(0, second, f.sendMessage)
		if count := f.GetStats(second).SentCount; count != expectedCount {
			t.Errorf("class %s sent %d responses behind class %s, expected %d", second, count, first, expectedCount)
		}
	}
}

func TestOccasionalPeerOvertakesFloodingPeers(t *testing.T) {
	const honestPeer = peerCount - 1
	f := newFixture()
	var now time.Duration
	for ; now < 20*time.Second; now += 200 * time.Millisecond {
		clear(f.unsentBytes[:])
		for peer := range transport.PeerID(100) {
			f.EnqueueResponse(now, peer, ClassFetch, buildFullResponse)
		}
		f.SendResponses(now, ClassFetch, f.sendMessage)
	}
	if f.GetStats(ClassFetch).QueuedCount == 0 {
		t.Fatal("the flood left no response queued")
	}
	clear(f.unsentBytes[:])
	f.recipients = nil
	f.EnqueueResponse(now, honestPeer, ClassFetch, buildFullResponse)
	f.SendResponses(now, ClassFetch, f.sendMessage)
	if !slices.Contains(f.recipients, honestPeer) {
		t.Errorf("the next window served %v, expected peer %d among them", f.recipients, honestPeer)
	}
}

func TestPeerThatDoesNotReadDelaysOnlyItself(t *testing.T) {
	f := newFixture()
	f.unsentBytes[0] = 1 << 30
	f.EnqueueResponse(0, 0, ClassFetch, buildFullResponse)
	f.EnqueueResponse(0, 1, ClassFetch, buildFullResponse)
	f.EnqueueResponse(0, peerCount, ClassFetch, buildFullResponse)
	pollCount := 0
	for now := time.Duration(0); now < 10*time.Second; now = f.SendResponses(now, ClassFetch, f.sendMessage) {
		pollCount++
	}
	if !slices.Equal(f.recipients, []transport.PeerID{1}) || pollCount > 30 {
		t.Errorf("served %v in %d calls, expected only peer 1 and at most 30 calls", f.recipients, pollCount)
	}
}

func TestRefusalNamesTheTimeOfTheNextResponse(t *testing.T) {
	f := newFixture()
	f.classes[ClassFetch].spare = tokenbucket.New(0, 0)
	f.EnqueueResponse(0, 0, ClassFetch, func(maxBytes int) ([]byte, int) { return []byte{1}, 2 * maxBytes })
	f.SendResponses(0, ClassFetch, f.sendMessage)
	retryAfter := f.EnqueueResponse(0, 0, ClassFetch, buildFullResponse)
	if retryAfter == 0 || f.EnqueueResponse(0, 0, ClassControl, buildFullResponse) != 0 {
		t.Fatalf("retry time is %s, expected a refusal in one class only", retryAfter)
	}
	f.EnqueueResponse(retryAfter, 0, ClassFetch, buildFullResponse)
	if deadline := f.SendResponses(retryAfter, ClassFetch, f.sendMessage); len(f.recipients) != 2 {
		t.Errorf("the retry after %s waits until %s", retryAfter, deadline)
	}
}

func TestQueueOfOnePeerIsBounded(t *testing.T) {
	f := newFixture()
	for class := range ClassCount {
		for range 2 * maxQueuedPerPeer {
			f.EnqueueResponse(0, 0, class, buildFullResponse)
		}
		if stats := f.GetStats(class); stats.QueuedCount != maxQueuedPerPeer || stats.RefusedCount != maxQueuedPerPeer {
			t.Errorf("class %s has %+v, expected %d queued and as many refused responses", class, stats, maxQueuedPerPeer)
		}
	}
}

func TestFetchRateFollowsTheChainAndStaysSharedByWeight(t *testing.T) {
	const chainRate, responseBytes = 16 << 20, 2 << 20
	for _, class := range []Class{ClassFetch, ClassStoredPayload} {
		f := newFixture()
		f.classes[ClassFetch].spare = tokenbucket.New(0, 0)
		f.SetChainRate(0, chainRate)
		f.EnqueueResponse(0, 0, class, func(int) ([]byte, int) { return nil, responseBytes })
		f.SendResponses(0, class, f.sendMessage)
		limits := &classLimits[class]
		deficit := responseBytes + limits.requestCost - int(limits.minPeerBurstBytes)
		expected := time.Duration(deficit) * time.Second / (4 * chainRate / peerCount)
		if retryAfter := f.EnqueueResponse(0, 0, class, buildFullResponse); (retryAfter - expected).Abs() > expected/100 {
			t.Errorf("class %s has the retry time %s, expected %s", class, retryAfter, expected)
		}
	}
}
