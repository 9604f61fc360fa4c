package mesh

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/bulrush-network/bulrush/internal/peer/transport"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

func generateMessage(random *rand.ChaCha8, kind byte, size int) []byte {
	message := make([]byte, size)
	_, _ = random.Read(message)
	message[0] = kind
	return message
}

// writeRawFrames makes sender write bytes that Send never would.
func writeRawFrames(t *testing.T, sender *Mesh, target transport.PeerID, frames []byte) {
	link := sender.getPeers()[target].connection.Load()
	_, err := link.tls.Write(frames)
	testutil.RequireNoError(t, err)
	sender.outbox.enqueueControl(link, 0)
}

func TestLanesKeepOrderAtEverySizeBoundary(t *testing.T) {
	t.Parallel()
	meshes := newFixture(t, 2).startValidators()
	random := rand.NewChaCha8([32]byte{1})
	sizes := []int{1, 2, transport.MaxMessageSize}
	for _, boundary := range []int{maxUnpooledSize, bulkChunkSize, 2 * bulkChunkSize, maxBatchSize - frameHeaderSize, maxBatchSize} {
		sizes = append(sizes, boundary-frameHeaderSize, boundary-1, boundary, boundary+1)
	}
	meshes[1].Send(0, transport.LaneBulk, []byte{transport.FirstCatchUpRequestKind})
	var sent [laneCount][][]byte
	for _, size := range sizes {
		for lane := range transport.Lane(laneCount) {
			sent[lane] = append(sent[lane], generateMessage(random, 1, size))
			meshes[0].Send(1, lane, sent[lane][len(sent[lane])-1])
		}
	}
	for lane, inbox := range []*Inbox{meshes[1].Live, meshes[1].Bulk} {
		for index, expected := range sent[lane] {
			if received := receiveData(t, inbox).Data; !bytes.Equal(received, expected) {
				t.Fatalf("message %d of lane %d has %d bytes and differs from the %d sent", index, lane, len(received), len(expected))
			}
		}
	}
	if sender, receiver := meshes[0].GetStats(), meshes[1].GetStats(); sender.SendQueueBytes != [laneCount]int{} || receiver.ReceivePoolBytes != [laneCount]int{} {
		t.Errorf("memory is still charged: %v to send, %v received", sender.SendQueueBytes, receiver.ReceivePoolBytes)
	}
}

func TestQueuedMessagesLeaveInOneWriteAndLiveOvertakesBulk(t *testing.T) {
	t.Parallel()
	link := &faultyLink{}
	sender, receiver := startFaultyPair(t, link, disableProbes)
	stallWrites := func(lane transport.Lane, message []byte) int64 {
		link.writeGate.Lock()
		writeCount := link.writeCount.Load()
		sender.Send(1, lane, message)
		testutil.WaitUntil(t, testTimeout, "a write is stalled", func() bool { return link.writeCount.Load() > writeCount })
		return link.writeCount.Load()
	}
	writeCount := stallWrites(transport.LaneLive, []byte{1})
	for range 4 {
		sender.Send(1, transport.LaneLive, make([]byte, 25<<10))
	}
	link.writeGate.Unlock()
	for range 5 {
		receiveData(t, receiver.Live)
	}
	if count := link.writeCount.Load() - writeCount; count != 1 {
		t.Errorf("four messages of several TLS records took %d writes, expected 1", count)
	}

	stallWrites(transport.LaneBulk, make([]byte, 3*bulkChunkSize))
	sender.Send(1, transport.LaneLive, []byte{2})
	link.writeGate.Unlock()
	receiveData(t, receiver.Bulk)
	if message, _ := receiver.Live.Receive(); !bytes.Equal(message.Data, []byte{2}) {
		t.Error("the live message arrived after the bulk message that was in progress")
	}
}

func TestFloodingPeerIsPausedAndDelaysNobody(t *testing.T) {
	t.Parallel()
	meshes := newFixture(t, 3).startValidators()
	for _, found := meshes[0].Live.Receive(); found; _, found = meshes[0].Live.Receive() {
	}
	const floodCount = 3000
	for index := range floodCount {
		meshes[1].Send(0, transport.LaneLive, []byte{1, byte(index)})
	}
	testutil.WaitUntil(t, testTimeout, "reading is paused", meshes[0].getPeers()[1].connection.Load().isPaused.Load)
	meshes[2].Send(0, transport.LaneLive, []byte{1})
	testutil.WaitUntil(t, testTimeout, "the other peer's message is queued", func() bool { return meshes[0].Live.GetStats().QueuedCount == liveInboxLimit.count+1 })
	if first, second := receiveData(t, meshes[0].Live), receiveData(t, meshes[0].Live); first.Peer != 1 || second.Peer != 2 {
		t.Fatalf("messages came from peers %d and %d, expected 1 and 2", first.Peer, second.Peer)
	}
	for index := 1; index < floodCount; index++ {
		if message := receiveData(t, meshes[0].Live); message.Data[1] != byte(index) {
			t.Fatalf("message %d was lost", index)
		}
	}
}

func TestByteRatePausesAnObserverButNotRequestedResponses(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 1)
	validator, observer := f.startValidators()[0], f.startMesh(f.buildObserverConfig())
	testutil.WaitUntil(t, testTimeout, "the observer is connected", func() bool { return observer.IsConnected(0) })
	response := make([]byte, transport.MaxMessageSize)
	for range 3 {
		observer.Send(0, transport.LaneBulk, []byte{transport.FirstCatchUpRequestKind})
		validator.Send(receiveData(t, validator.Requests).Peer, transport.LaneBulk, response)
		receiveData(t, observer.Bulk)
	}
	if stats := findPeerStats(observer, 0); stats.PausedTime != 0 || stats.BudgetUsage > 0.1 {
		t.Errorf("requested responses were charged: %+v", stats)
	}
	// At its own rate, the limiter would refill during a slow read of the first message, and end the pause within 4 s.
	limiter := validator.getPeers()[1].budget.own.bytes
	if limit := limiter.Limit(); limit != observerByteRate/2 {
		t.Fatalf("the byte rate of the observer is %v, expected %d", limit, observerByteRate/2)
	}
	limiter.SetLimit(1)
	observer.Send(0, transport.LaneLive, response[:len(response)-1024])
	observer.Send(0, transport.LaneLive, response)
	receiveData(t, validator.Live)
	testutil.WaitUntil(t, testTimeout, "the byte rate pauses reading", func() bool {
		return findPeerStats(validator, transport.FirstObserverID).BudgetUsage == 1 && validator.getPeers()[1].connection.Load().isPaused.Load()
	})
	if pooled := validator.GetStats().ReceivePoolBytes[transport.LaneLive]; pooled != 0 {
		t.Errorf("%d bytes are allocated for a message that is over the budget", pooled)
	}
}

func TestStalledLargeMessagesAreEvicted(t *testing.T) {
	t.Parallel()
	const stallerCount = liveMemoryCapacity / transport.MaxMessageSize
	meshes := newFixture(t, stallerCount+2).startValidators(disableProbes)
	for _, staller := range meshes[2:] {
		writeRawFrames(t, staller, 0, appendFrameHeader(nil, frameLive, transport.MaxMessageSize))
	}
	testutil.WaitUntil(t, testTimeout, "the pool is full", func() bool { return meshes[0].GetStats().ReceivePoolBytes[transport.LaneLive] == liveMemoryCapacity })
	meshes[1].Send(0, transport.LaneLive, make([]byte, 300<<10))
	receiveData(t, meshes[0].Live)
	if paused := findPeerStats(meshes[0], 1).PausedTime; paused != 0 {
		t.Errorf("the honest peer was paused for %s", paused)
	}
	testutil.WaitUntil(t, testTimeout, "one staller is evicted", func() bool {
		return slices.ContainsFunc(meshes[0].ListPeers(), func(stats PeerStats) bool { return errors.Is(stats.DisconnectError, errEvicted) })
	})
}

func TestSendQueuesAreBoundedAndShedTheLargestBacklog(t *testing.T) {
	t.Parallel()
	const stalledCount = maxTotalSendBytes/maxPeerSendBytes + 1
	f, link := newFixture(t, stalledCount+1), &faultyLink{}
	var meshes []*Mesh
	for index := range f.keys {
		config := f.buildConfig(index)
		if config.Dial = refuseDialsOf(f.addresses[0].HostPort); index == 0 {
			config.Dial, config.Listener = link.dialPeer, nil
		}
		meshes = append(meshes, f.startMesh(config))
	}
	waitUntilConnected(t, meshes...)
	link.writeGate.Lock()
	defer link.writeGate.Unlock()
	sender, shared := meshes[0], make([]byte, 1<<20)
	for target := transport.PeerID(1); target <= stalledCount; target++ {
		sender.Send(target, transport.LaneLive, shared)
	}
	if queued := sender.GetStats().SendQueueBytes[transport.LaneLive]; queued != len(shared)+stalledCount*queueEntrySize {
		t.Fatalf("one slice for %d peers is charged as %d bytes", stalledCount, queued)
	}
	for target := transport.PeerID(1); target <= stalledCount; target++ {
		for range 10 {
			sender.Send(target, transport.LaneLive, make([]byte, 1<<20))
		}
	}
	if stats := sender.GetStats(); stats.SendQueueBytes[transport.LaneLive] > maxTotalSendBytes || stats.DroppedSendCount == 0 {
		t.Errorf("%d bytes are queued after %d drops", stats.SendQueueBytes[transport.LaneLive], stats.DroppedSendCount)
	}
	for _, stats := range sender.ListPeers() {
		if stats.SendQueueBytes > maxPeerSendBytes || stats.SendQueueBytes < maxTotalSendBytes/stalledCount-1<<20 {
			t.Errorf("peer %d has %d queued bytes, expected an equal share", stats.ID, stats.SendQueueBytes)
		}
	}
}

func TestMalformedFramesArePenalized(t *testing.T) {
	t.Parallel()
	unfinishedBulk := append(appendFrameHeader(nil, frameBulkStart, 2*bulkChunkSize), make([]byte, bulkChunkSize)...)
	for name, frames := range map[string][]byte{
		"unknown type":        appendFrameHeader(nil, 99, 1),
		"empty message":       appendFrameHeader(nil, frameLive, 0),
		"oversized message":   appendFrameHeader(nil, frameLive, transport.MaxMessageSize+1),
		"chunk without start": appendFrameHeader(nil, frameBulkChunk, 0),
		"two bulk messages":   appendFrameHeader(unfinishedBulk, frameBulkStart, 1),
		"second hello":        hello{}.encodeFrame(),
	} {
		meshes := newFixture(t, 2).startValidators()
		// After the penalty, a replaced connection could overwrite DisconnectError.
		setMaxPenalty(meshes[0], 1)
		writeRawFrames(t, meshes[1], 0, frames)
		testutil.WaitUntil(t, testTimeout, name+" is penalized", func() bool { return errors.Is(findPeerStats(meshes[0], 1).DisconnectError, errProtocol) })
		if stats := meshes[0].GetStats(); findPeerStats(meshes[0], 1).PenaltyCount != 1 || stats.ReceivePoolBytes != [laneCount]int{} {
			t.Errorf("%s: expected one penalty and no reserved memory, got %+v", name, stats)
		}
	}
}

func TestTinyTLSRecordsCannotBypassTheBudget(t *testing.T) {
	t.Parallel()
	meshes := newFixture(t, 2).startValidators(disableProbes)
	link := meshes[1].getPeers()[0].connection.Load()
	meshes[1].outbox.discardConnection(link)
	testutil.WaitUntil(t, testTimeout, "the outbox has released the socket", func() bool {
		meshes[1].outbox.mutex.Lock()
		defer meshes[1].outbox.mutex.Unlock()
		// While isScheduled is set, no later control frame makes the outbox a second writer.
		wasScheduled := link.isScheduled
		link.isScheduled = true
		return !wasScheduled
	})
	for index, value := range append(appendFrameHeader(nil, frameLive, 64<<10), make([]byte, 64<<10)...) {
		if _, err := link.tls.Write([]byte{value}); err != nil || index%1024 == 0 && link.socket.flushBlocking() != nil {
			break
		}
	}
	testutil.WaitUntil(t, testTimeout, "the peer is penalized", func() bool { return findPeerStats(meshes[0], 1).PenaltyCount == 1 })
}

func FuzzReadFrames(f *testing.F) {
	f.Add(append(appendFrameHeader(nil, frameLive, 2), 1, 2))
	f.Add(append(appendFrameHeader(appendFrameHeader(nil, framePing, 0), frameBulkStart, 1), transport.FirstCatchUpRequestKind))
	f.Add(appendFrameHeader(nil, frameBulkStart, 1<<20))
	config := newFixture(f, 2).buildConfig(0)
	f.Fuzz(func(t *testing.T, frames []byte) {
		mesh, err := New(config)
		testutil.RequireNoError(t, err)
		link := &connection{socket: &socket{}, peer: mesh.getPeers()[1], ctx: t.Context(), cancel: func(error) {}}
		// A pause would wait for a consumer, so the input is cut below every limit.
		frames = frames[:min(len(frames), 4*requestInboxLimit.count)]
		link.peer.connection.Store(link)
		reader := frameReader{mesh: mesh, link: link, source: bytes.NewReader(frames)}
		if reader.readFrames() == nil {
			t.Fatal("reading ended without an error")
		}
		stats := mesh.GetStats()
		if delivered := stats.Live.QueuedBytes + stats.Bulk.QueuedBytes + stats.Requests.QueuedBytes; delivered > len(frames) || stats.ReceivePoolBytes != [laneCount]int{} {
			t.Fatalf("%d bytes gave %d delivered and %v reserved", len(frames), delivered, stats.ReceivePoolBytes)
		}
	})
}

func FuzzDecodeHandshake(f *testing.F) {
	f.Add((&preamble{dialer: 1}).encodePreamble())
	f.Add(hello{generation: 1, record: "host:1"}.encodeFrame())
	f.Fuzz(func(t *testing.T, encoded []byte) {
		if decoded, reason := decodePreamble(encoded, supportedVersions); reason == 0 && !bytes.Equal(decoded.encodePreamble(), encoded) {
			t.Fatalf("preamble %x is encoded as %x", encoded, decoded.encodePreamble())
		}
		if decoded, err := readHello(bytes.NewReader(encoded)); err == nil && !bytes.HasPrefix(encoded, decoded.encodeFrame()) {
			t.Fatalf("hello %x is encoded as %x", encoded, decoded.encodeFrame())
		}
	})
}

func TestLiveBacklogDoesNotStarveBulk(t *testing.T) {
	t.Parallel()
	const liveSize, liveCount = 30 << 10, 100
	link := &faultyLink{}
	sender, receiver := startFaultyPair(t, link, disableProbes)
	link.writeGate.Lock()
	for range liveCount {
		sender.Send(1, transport.LaneLive, make([]byte, liveSize))
	}
	bulk := bytes.Repeat([]byte{7}, 2*bulkChunkSize)
	sender.Send(1, transport.LaneBulk, bulk)
	link.writeGate.Unlock()
	// The receiver stops reading when its live inbox is full, so the second half of the backlog stays behind.
	for range liveCount / 2 {
		receiveData(t, receiver.Live)
	}
	if message, _ := receiver.Bulk.Receive(); !bytes.Equal(message.Data, bulk) {
		t.Errorf("%d bulk bytes arrived within %d live messages, expected %d", len(message.Data), liveCount/2, len(bulk))
	}
}

func TestPausedPeerIsNotRead(t *testing.T) {
	t.Parallel()
	meshes := newFixture(t, 3).startValidators()
	meshes[0].PauseReading(1, time.Hour)
	for range 5 {
		meshes[1].Send(0, transport.LaneLive, []byte{1})
		meshes[2].Send(0, transport.LaneLive, []byte{1})
	}
	testutil.WaitUntil(t, testTimeout, "only the other peer is read", func() bool {
		return findPeerStats(meshes[0], 2).ReceivedCount == 5 && meshes[0].getPeers()[1].connection.Load().isPaused.Load()
	})
	if count := findPeerStats(meshes[0], 1).ReceivedCount; count > 1 {
		t.Errorf("%d messages of the paused peer were read, expected at most 1", count)
	}
}
