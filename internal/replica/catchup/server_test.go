package catchup

import (
	"bytes"
	"math"
	"testing"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/chain/chaintest"
	"github.com/bulrush-network/bulrush/internal/peer/transport"
	"github.com/bulrush-network/bulrush/internal/storage/blockstore/blockstoretest"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

// recordingTransport records what a server sends.
type recordingTransport struct {
	transport.Transport
	sentBytes    map[transport.PeerID]int
	responses    [][]byte
	penaltyCount int
}

func (r *recordingTransport) Send(peer transport.PeerID, _ transport.Lane, encoded []byte) {
	r.sentBytes[peer] += len(encoded)
	r.responses = append(r.responses[max(0, len(r.responses)-15):], encoded)
}

func (r *recordingTransport) Penalize(transport.PeerID, error) { r.penaltyCount++ }

func (*recordingTransport) IsConnected(transport.PeerID) bool            { return true }
func (*recordingTransport) PauseReading(transport.PeerID, time.Duration) {}
func (*recordingTransport) GetUnsentBytes(transport.PeerID) int          { return 0 }

func newRecordedServer(source *blockstoretest.Node) (*Server, *recordingTransport) {
	recorder := &recordingTransport{sentBytes: map[transport.PeerID]int{}}
	return newServer(source, source.App, recorder), recorder
}

func TestFloodingPeersAreLimitedAndDoNotStarveAnother(t *testing.T) {
	source := openNode(t, blockstoretest.Node{Chain: blockstoretest.NewChain(t, 128, 9, 100_000)}, 9)
	const duration, correctPeer = 20 * time.Second, 63
	flood := request{query: queryBlocks, height: 1, argument: math.MaxUint64}.encodeMessage()
	for floodingPeerCount, expectedRate := range map[int]int{1: 2 << 20, 20: 4 << 20} {
		server, recorder := newRecordedServer(source)
		for now := time.Duration(0); now < duration; now += 10 * time.Millisecond {
			for peer := range floodingPeerCount {
				server.HandleMessage(now, transport.PeerID(peer), flood)
			}
			if now == duration/2 {
				server.HandleMessage(now, correctPeer, flood)
			}
			if deadline := server.Advance(now); deadline <= now || (now >= duration/2+time.Second/2 && recorder.sentBytes[correctPeer] == 0) {
				t.Fatalf("%d flooding peers: at %v the deadline is %v and the correct peer has %d bytes", floodingPeerCount, now, deadline, recorder.sentBytes[correctPeer])
			}
		}
		servedBytes := 0
		for peer := range floodingPeerCount {
			servedBytes += recorder.sentBytes[transport.PeerID(peer)]
		}
		if rate := servedBytes / int(duration.Seconds()); rate > expectedRate*11/10 || rate < expectedRate*9/10 {
			t.Errorf("%d flooding peers got %d bytes a second, expected %d", floodingPeerCount, rate, expectedRate)
		}
	}
}

func TestOldBlocksHaveALowerRateAndDelayNoRecentOnes(t *testing.T) {
	const blockCount, duration, expectedRate = recentBlockCount + 32, 10 * time.Second, 384 << 20 / 256
	source := openNode(t, blockstoretest.Node{Chain: blockstoretest.NewChain(t, 256, blockCount, 10_000)}, blockCount)
	server, recorder := newRecordedServer(source)
	for now := time.Duration(0); now <= duration; now += 10 * time.Millisecond {
		server.HandleMessage(now, 1, request{query: queryBlocks, height: 1, argument: 12}.encodeMessage())
		server.Advance(now)
	}
	server.HandleMessage(duration, 2, request{query: queryBlocks, height: blockCount, argument: 1}.encodeMessage())
	server.Advance(duration)
	rate := recorder.sentBytes[1] / int(duration.Seconds())
	if rate > expectedRate*11/10 || rate < expectedRate*9/10 || recorder.sentBytes[2] == 0 {
		t.Errorf("old blocks took %d bytes a second, expected %d; the recent block took %d bytes",
			rate, expectedRate, recorder.sentBytes[2])
	}
}

func TestRebuildingASegmentIndexIsCharged(t *testing.T) {
	const segmentBlockCount = 4096
	source := openNode(t, blockstoretest.Node{Chain: blockstoretest.NewChain(t, 64, segmentBlockCount+1, 1), Archive: true}, segmentBlockCount+1)
	testutil.RequireNoError(t, source.Store.Sync())
	for _, requested := range []query{queryCommits, queryBlocks, queryBackfill} {
		// A restart empties the cache of indexes.
		testutil.RequireNoError(t, source.Open())
		var charges [2]int
		for attempt := range charges {
			server, _ := newRecordedServer(source)
			_, charges[attempt] = server.encodeResponse(server.buildResponse(request{query: requested, height: 1, argument: 1}, 1))
		}
		expected := segmentBlockCount * indexReadCost
		if charges[0]-charges[1] != expected {
			t.Errorf("query %d: charge is %v without the index and %v with it, expected a difference of %v", requested, charges[0], charges[1], expected)
		}
	}
}

func TestMessagesMatchGoldenVectors(t *testing.T) {
	blocks := blockstoretest.NewChain(t, 1, 10, 1)
	sent := &response{
		request: request{query: queryBlocks, height: 4, argument: 5}, retryAfter: time.Second, earliest: 2, last: 3, checkpoint: blocks.BuildCheckpoint(10), certificate: blocks.BuildCertificate(9),
		commits: []chain.Commit{blocks.Records[9].Commit}, records: blocks.Records[9:10], content: []byte("content"),
	}
	chaintest.CheckGolden(t, "request", request{query: queryChunk, height: 2, argument: 3}.encodeMessage())
	chaintest.CheckGolden(t, "response", sent.encodeMessage())
}

func FuzzServeRequest(f *testing.F) {
	source := openNode(f, blockstoretest.Node{Chain: blockstoretest.NewChain(f, 4, 65, 1), DiskCap: 1}, 65)
	for requested := range queryCount + 1 {
		for _, height := range []chain.Height{0, 1, 64, 66, math.MaxUint64} {
			f.Add(request{query: requested, height: height, argument: math.MaxUint64}.encodeMessage())
		}
	}
	f.Fuzz(func(t *testing.T, encoded []byte) {
		server, recorder := newRecordedServer(source)
		server.HandleMessage(0, 1, encoded)
		server.HandleMessage(0, 1, request{query: queryCredit, argument: 1}.encodeMessage())
		server.Advance(0)
		decoded, err := decodeRequest(encoded)
		isResponseOptional := err == nil && decoded.query >= querySubscribe
		if count := len(recorder.responses) + recorder.penaltyCount; count > 1 || (count == 0 && !isResponseOptional) {
			t.Fatalf("%d responses and %d penalties, expected one in total", len(recorder.responses), recorder.penaltyCount)
		}
		for _, sent := range recorder.responses {
			_, err := decodeResponse(source.Chain.Network, sent)
			testutil.RequireNoError(t, err)
		}
	})
}

// FuzzHandleResponse replaces one response of a catch-up, which must still finish on the certified chain.
func FuzzHandleResponse(f *testing.F) {
	source := openNode(f, blockstoretest.Node{Chain: blockstoretest.NewChain(f, 4, 22, 1)}, 22)
	server, _ := newRecordedServer(source)
	for requested := range queryCount {
		f.Add(server.buildResponse(request{query: requested, height: 16, argument: 2}, rangeBytes).encodeMessage())
	}
	f.Fuzz(func(t *testing.T, encoded []byte) {
		forged, err := decodeResponse(source.Chain.Network, encoded)
		if err != nil {
			return
		}
		again, err := decodeResponse(source.Chain.Network, forged.encodeMessage())
		if err != nil || !bytes.Equal(again.encodeMessage(), forged.encodeMessage()) {
			t.Fatalf("response changed in a round trip, with error %v", err)
		}
		run, isReplaced := newFixture(t, openNode(t, blockstoretest.Node{Chain: source.Chain}, 15), source, 1), false
		for peer := range run.behaviors {
			run.behaviors[peer] = func(requested request, sent *response) time.Duration {
				if !isReplaced && requested.query == forged.query {
					*sent, sent.request, isReplaced = *forged, requested, true
				}
				return 0
			}
		}
		run.requireCaughtUp(time.Minute)
	})
}
