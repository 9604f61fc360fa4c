package catchup

import (
	"bytes"
	"strings"
	"testing"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/storage/blockstore/blockstoretest"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

// liveChain grows by one block per blockTime while a client follows it.
type liveChain struct {
	*fixture
	source    *blockstoretest.Node
	blockTime time.Duration
}

func newLiveChain(t *testing.T, blockCount, blockSize int, blockTime time.Duration, follows bool) *liveChain {
	blocks := blockstoretest.NewChain(t, 7, blockCount, blockSize)
	source := openNode(t, blockstoretest.Node{Chain: blocks}, 0)
	f := newFixture(t, openNode(t, blockstoretest.Node{Chain: blocks, Archive: true}, 0), source, 1)
	f.startClient(1, follows, nil)
	return &liveChain{f, source, blockTime}
}

// runToHeight extends the chain to height and returns the greatest age of a block that the client lacked.
func (l *liveChain) runToHeight(height chain.Height) (maxLag time.Duration) {
	testutil.RequireNoError(l.t, l.runUntil(time.Hour, func() bool {
		testutil.RequireNoError(l.t, l.source.AppendUntil(chain.Height(l.now/l.blockTime)))
		maxLag = max(maxLag, l.now-time.Duration(l.node.GetHeight()+1)*l.blockTime)
		return l.source.GetHeight() >= height
	}))
	return maxLag
}

func (l *liveChain) setExtraDelay(delay time.Duration) {
	for peer := range l.behaviors {
		l.behaviors[peer] = func(request, *response) time.Duration { return delay }
	}
}

func TestFollowerGetsBlocksWithoutRequestingThem(t *testing.T) {
	live := newLiveChain(t, 200, 10_000, 100*time.Millisecond, true)
	live.runToHeight(20)
	requestCount := live.requestCounts[queryBlocks]
	lag := live.runToHeight(200)
	if lag > roundTrip+tickInterval || live.requestCounts[queryBlocks] > requestCount+10 {
		t.Fatalf("lag is %v after requests %v, expected one delivery", lag, live.requestCounts)
	}
}

func TestStalePeerThatPrunedNothingDoesNotGetEveryPoll(t *testing.T) {
	blocks := blockstoretest.NewChain(t, 4, 125, 200)
	pruned := openNode(t, blockstoretest.Node{Chain: blocks, DiskCap: 1}, 125)
	for seed := range uint64(12) {
		f := newFixture(t, openNode(t, blockstoretest.Node{Chain: blocks}, 0), pruned, seed)
		f.sources[1] = openNode(t, blockstoretest.Node{Chain: blocks}, 0)
		f.startClient(seed, true, nil)
		testutil.RequireNoError(t, f.runUntil(10*time.Second, func() bool { return f.node.GetHeight() == 125 }))
	}
}

func TestFaultySourceIsReplaced(t *testing.T) {
	for name, modifyPush := range map[string]func(*response) time.Duration{
		"silent":        func(*response) time.Duration { return noDeadline },
		"late":          func(*response) time.Duration { return 400 * time.Millisecond },
		"wrong payload": func(push *response) time.Duration { push.records[0].Payload[1]++; return 0 },
		"wrong signature": func(push *response) time.Duration {
			push.certificate.Headers[0].Signature[20]++
			return 0
		},
	} {
		live := newLiveChain(t, 100, 100, 100*time.Millisecond, true)
		live.runToHeight(20)
		faulty := live.client.source
		live.behaviors[faulty] = func(key request, push *response) time.Duration {
			if key.query != querySubscribe {
				return 0
			}
			return modifyPush(push)
		}
		faultLag, laterLag := live.runToHeight(50), live.runToHeight(100)
		if live.client.source == faulty || faultLag > time.Second || laterLag > roundTrip+tickInterval ||
			live.penalized[faulty] != strings.HasPrefix(name, "wrong") {
			t.Errorf("%s: lag is %v and then %v, with source %d and penalties %v",
				name, faultLag, laterLag, live.client.source, live.penalized)
		}
	}
}

func TestPushInTransitIsCheckedAndUsedAfterItsSubscriptionEnds(t *testing.T) {
	for _, isValid := range []bool{true, false} {
		live := newLiveChain(t, 21, 100, 100*time.Millisecond, true)
		live.runToHeight(20)
		testutil.RequireNoError(t, live.runUntil(time.Second, func() bool { return live.node.GetHeight() == 20 }))
		source := live.client.source
		live.client.cancelSubscription()
		testutil.RequireNoError(t, live.source.AppendUntil(21))
		built := live.servers[source].buildResponse(request{query: querySubscribe, height: 21}, rangeBytes)
		push, err := decodeResponse(live.node.Chain.Network, built.encodeMessage())
		testutil.RequireNoError(t, err)
		if !isValid {
			push.records[0].Payload[1]++
		}
		testutil.RequireNoError(t, live.client.HandleMessage(live.now, source, push.encodeMessage()))
		payload, _ := live.client.FindPayload(push.records[0].Block)
		if (payload != nil) != isValid || live.penalized[source] == isValid {
			t.Errorf("isValid is %t, with a queued payload of %d bytes and penalties %v",
				isValid, len(payload), live.penalized)
		}
	}
}

func TestFollowerIsNotCurrentWhileItsLinkIsTooSlow(t *testing.T) {
	live := newLiveChain(t, 700, 10_000, 100*time.Millisecond, true)
	for _, step := range []struct {
		bytesPerSecond int
		height         chain.Height
	}{{0, 50}, {30_000, 450}, {0, 700}} {
		live.bytesPerSecond = step.bytesPerSecond
		live.runToHeight(step.height)
		if isCurrent := live.client.GetProgress().IsCurrent; isCurrent != (step.bytesPerSecond == 0) {
			t.Fatalf("IsCurrent is %t at height %d of %d", isCurrent, live.node.GetHeight(), step.height)
		}
	}
}

// The blocks take half of the link, and a certificate for each would exceed it.
func TestFollowerPollsIfPushesFillItsLink(t *testing.T) {
	live := newLiveChain(t, 1400, 100, 20*time.Millisecond, true)
	live.bytesPerSecond = 50_000
	live.runToHeight(1000)
	if lag := live.runToHeight(1400); lag > 2*time.Second || live.client.source != noPeer {
		t.Fatalf("lag is %v with source %d, expected at most 2s and no subscription", lag, live.client.source)
	}
}

// The chain grows by 50 blocks per round trip, or takes 80% of the link.
func TestValidatorCatchesUpOnAnyLinkThatCarriesTheChain(t *testing.T) {
	for name, slowLink := range map[string]func(*liveChain){
		"round trip of 1 s": func(live *liveChain) { live.setExtraDelay(time.Second - roundTrip) },
		"3 Mbit/s":          func(live *liveChain) { live.bytesPerSecond = 375_000 },
	} {
		live := newLiveChain(t, 2500, 5500, 20*time.Millisecond, false)
		slowLink(live)
		live.now = 5 * time.Second
		for height := chain.Height(250); live.client.IsActive() && height < 2500; height++ {
			live.runToHeight(height)
		}
		lag := time.Duration(live.source.GetHeight()-live.node.GetHeight()) * live.blockTime
		t.Logf("%s: caught up after %v with a lag of %v", name, live.now-5*time.Second, lag)
		if !live.client.IsAssisting() || lag > 5*time.Second {
			t.Errorf("%s: lag is %v, with progress %+v", name, lag, live.client.GetProgress())
		}
	}
}

func TestPrefetchingSuppliesPayloadsUntilTheCoreHasCaughtUp(t *testing.T) {
	live := newLiveChain(t, 30, 100, 100*time.Millisecond, false)
	live.runToHeight(30)
	expected := live.source.Chain.Records[25]
	live.client.FinishAssistance(time.Second)
	if payload, _ := live.client.FindPayload(expected.Block); !bytes.Equal(payload, expected.Payload) {
		t.Fatalf("the payload of block 25 is not held at height %d", live.node.GetHeight())
	}
	testutil.RequireNoError(t, live.node.AppendUntil(30))
	source := live.servers[live.client.source]
	live.runToHeight(30)
	live.client.FinishAssistance(time.Second)
	if live.client.IsAssisting() || len(source.subscribers) != 0 {
		t.Fatal("the subscription continues after the core has executed every block")
	}
}

func TestServerPushesOnlyWithCredit(t *testing.T) {
	const blockSize = 10_000
	source := openNode(t, blockstoretest.Node{Chain: blockstoretest.NewChain(t, 4, 60, blockSize)}, 0)
	server, recorder := newRecordedServer(source)
	server.HandleMessage(0, 1, request{query: querySubscribe, height: 1}.encodeMessage())
	for step := 1; step <= 3; step++ {
		server.HandleMessage(0, 1, request{query: queryCredit, argument: 5 * blockSize}.encodeMessage())
		for range 20 {
			testutil.RequireNoError(t, source.AppendUntil(source.GetHeight()+1))
			server.Advance(0)
		}
		if excess := recorder.sentBytes[1] - step*5*blockSize; excess < 0 || excess > 2*blockSize {
			t.Fatalf("grant %d: the pushes exceed the credit by %d bytes", step, excess)
		}
	}
}

func TestWindowFollowsTheCapacityOfTheLink(t *testing.T) {
	for _, link := range []struct {
		bytesPerSecond float64
		roundTrip      time.Duration
	}{{375e3, 10 * time.Millisecond}, {1e6, time.Second}, {10e6, 100 * time.Millisecond}, {30e6, 3 * time.Millisecond}} {
		window := creditWindow{bytes: minWindowBytes}
		lowest, highest := maxWindowBytes, 0
		for index := range 1000 {
			responseTime := max(link.roundTrip, time.Duration(float64(window.bytes)/link.bytesPerSecond*1e9))
			// A quarter of the responses come from hostile peers.
			if index%4 == 3 {
				responseTime *= 3
			}
			sentAt := time.Duration(index) * time.Hour
			window.recordResponse(sentAt+responseTime, sentAt, rangeBytes, window.bytes)
			if index > 100 {
				lowest, highest = min(lowest, window.bytes), max(highest, window.bytes)
			}
		}
		product := int(link.bytesPerSecond * link.roundTrip.Seconds())
		if lowest < product*3/4 || highest > 3*product+1<<20 {
			t.Errorf("%+v: window is %d to %d bytes, for a bandwidth-delay product of %d", link, lowest, highest, product)
		}
	}
}

func TestWindowShrinksAfterABaseThatWasMeasuredBehindOtherTraffic(t *testing.T) {
	const bytesPerSecond, otherTrafficDelay = 375e3, 4 * time.Second
	window := creditWindow{bytes: minWindowBytes}
	for index := range 1000 {
		responseTime := time.Duration(float64(window.bytes) / bytesPerSecond * 1e9)
		if index < 20 {
			responseTime = max(responseTime, otherTrafficDelay)
		}
		sentAt := time.Duration(index) * time.Hour
		window.recordResponse(sentAt+responseTime, sentAt, rangeBytes, window.bytes)
		if index > 200 && window.bytes > 2*minWindowBytes {
			t.Fatalf("window is %d bytes after %d responses, expected at most %d", window.bytes, index, 2*minWindowBytes)
		}
	}
}

// The blocks take half of the link, and the live broadcasts would take all of it.
func TestValidatorWhoseLinkFailedItsProbeOnlyPolls(t *testing.T) {
	live := newLiveChain(t, 900, 10_000, 100*time.Millisecond, false)
	live.client.config.EstimateLiveBytes = func(blockBytes int) int { return 2 * blockBytes }
	live.bytesPerSecond, live.now = 200_000, 10*time.Second
	live.runToHeight(400)
	requestCount := live.requestCounts[querySubscribe]
	lag := live.runToHeight(900)
	if !live.client.IsJoinPostponed() || live.client.source != noPeer || live.requestCounts[querySubscribe] != requestCount {
		t.Errorf("source is %d after requests %v, expected a follower without a subscription", live.client.source, live.requestCounts)
	}
	if timeout := live.client.ranges.GetTimeout(); lag > maxCurrentLag || timeout < maxBackoff {
		t.Errorf("lag is %s and the timeout of a range %s, expected at most %s and at least %s", lag, timeout, maxCurrentLag, maxBackoff)
	}
}
