package mesh

import (
	"bytes"
	"errors"
	"io"
	"log/slog"
	"net"
	"runtime"
	"syscall"
	"testing"
	"time"
	"weak"

	"github.com/bulrush-network/bulrush/internal/peer/rawsocket"
	"github.com/bulrush-network/bulrush/internal/peer/transport"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

func waitForDatagramSocket(t *testing.T, mesh *Mesh, id transport.PeerID) (*connection, *datagramSocket) {
	link := mesh.findConnection(id)
	testutil.WaitUntil(t, testTimeout, "the connection has a datagram socket", func() bool { return link.datagrams.Load() != nil })
	return link, link.datagrams.Load()
}

// confirmDatagramPath sends messages, which take the connection, until one causes a probe.
func confirmDatagramPath(t *testing.T, sender, receiver *Mesh) (*connection, *datagramSocket) {
	waitForDatagramSocket(t, receiver, transport.PeerID(sender.selfIndex))
	link, socket := waitForDatagramSocket(t, sender, transport.PeerID(receiver.selfIndex))
	// A message that is queued behind the connection's first stream data causes no probe.
	testutil.WaitUntil(t, testTimeout, "a message has caused a probe", func() bool {
		sender.Send(link.peer.id, transport.LaneDatagram, []byte{1})
		if message := receiveData(t, receiver.Live); !bytes.Equal(message.Data, []byte{1}) {
			t.Fatalf("received %v, expected the message that caused the probe", message.Data)
		}
		socket.mutex.Lock()
		defer socket.mutex.Unlock()
		return socket.nextProbeTime != 0 || socket.acknowledgedSequence > 0
	})
	testutil.WaitUntil(t, testTimeout, "a probe has confirmed the path", func() bool {
		socket.mutex.Lock()
		defer socket.mutex.Unlock()
		return socket.acknowledgedSequence > 0
	})
	return link, socket
}

func getReceivedSequence(mesh *Mesh, id transport.PeerID) uint64 {
	socket := mesh.findConnection(id).datagrams.Load()
	socket.mutex.Lock()
	defer socket.mutex.Unlock()
	return socket.receivedSequence
}

func TestOnlyMessagesThatFitTakeAConfirmedDatagramPath(t *testing.T) {
	t.Parallel()
	meshes := newFixture(t, 3).startValidators(disableProbes)
	// Validator 0 has dialed one of its peers, and accepted the other.
	for _, receiver := range meshes[1:] {
		link, socket := confirmDatagramPath(t, meshes[0], receiver)
		// The probe and the acknowledgment of the receiver's own probe precede the messages.
		testutil.WaitUntil(t, testTimeout, "the probes have ended", func() bool { return getReceivedSequence(receiver, 0) == 2 })
		maxSize := socket.maxSize - datagramOverhead - maxLengthPrefixSize
		for _, testCase := range []struct {
			lane          transport.Lane
			size          int
			datagramCount uint64
		}{{transport.LaneDatagram, 1, 1}, {transport.LaneDatagram, maxSize, 1}, {transport.LaneDatagram, maxSize + 1, 0}, {transport.LaneLive, 1, 0}} {
			testutil.WaitUntil(t, testTimeout, "the connection is idle", func() bool {
				meshes[0].outbox.mutex.Lock()
				defer meshes[0].outbox.mutex.Unlock()
				return !link.isScheduled
			})
			sequence, sent := getReceivedSequence(receiver, 0), bytes.Repeat([]byte{2}, testCase.size)
			meshes[0].Send(link.peer.id, testCase.lane, sent)
			message := receiveData(t, receiver.Live)
			if count := getReceivedSequence(receiver, 0) - sequence; message.Peer != 0 || !bytes.Equal(message.Data, sent) || count != testCase.datagramCount {
				t.Errorf("%+v: received %d bytes from peer %d in %d datagrams", testCase, len(message.Data), message.Peer, count)
			}
		}
	}
}

func TestWaitingReaderRetainsNoDatagram(t *testing.T) {
	t.Parallel()
	meshes := newFixture(t, 2).startValidators(disableProbes)
	link, socket := confirmDatagramPath(t, meshes[0], meshes[1])
	testutil.WaitUntil(t, testTimeout, "the probes have ended", func() bool { return getReceivedSequence(meshes[1], 0) == 2 })
	socket.sendDatagram(link, meshes[0].getTime(), [][]byte{make([]byte, 100)})
	received := weak.Make(&receiveData(t, meshes[1].Live).Data[0])
	testutil.WaitUntil(t, testTimeout, "the received datagram is collected", func() bool {
		runtime.GC()
		return received.Value() == nil
	})
}

func TestDatagramSocketOpensOnceItsPortIsFree(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 2)
	dialerConfig, acceptorConfig := f.buildConfig(0), f.buildConfig(1)
	failures := make(chan struct{}, 1)
	acceptorConfig.Dial, acceptorConfig.Logger = refuseDials, slog.New(slog.NewTextHandler(io.Discard, &slog.HandlerOptions{
		Level: slog.LevelDebug, ReplaceAttr: func(_ []string, attribute slog.Attr) slog.Attr {
			if err, _ := attribute.Value.Any().(error); errors.Is(err, syscall.EADDRINUSE) {
				sendSignal(failures)
			}
			return attribute
		},
	}))
	occupant, err := net.ListenPacket("udp", f.listeners[1].Addr().String())
	testutil.RequireNoError(t, err)
	dialer, acceptor := f.startMesh(dialerConfig), f.startMesh(acceptorConfig)
	testutil.WaitUntil(t, testTimeout, "opening the socket has failed", func() bool { return len(failures) != 0 })
	testutil.RequireNoError(t, occupant.Close())
	waitUntilConnected(t, dialer, acceptor)
	confirmDatagramPath(t, dialer, acceptor)
}

func TestSilenceOfAllPeersEndsAConfirmedPath(t *testing.T) {
	t.Parallel()
	meshes := newFixture(t, 2).startValidators(disableProbes, func(durations *timing) { durations.maxDatagramSilence = 0 })
	confirmDatagramPath(t, meshes[0], meshes[1])
	_, blocked := waitForDatagramSocket(t, meshes[1], 0)
	blocked.mutex.Lock()
	blocked.receivedSequence = 1 << 60
	blocked.mutex.Unlock()
	meshes[0].Send(1, transport.LaneDatagram, []byte{2})
	if message := receiveData(t, meshes[1].Live); !bytes.Equal(message.Data, []byte{2}) {
		t.Errorf("received %v, expected the message after the silence", message.Data)
	}
}

func TestGapInTheSequenceRaisesTheLossRate(t *testing.T) {
	t.Parallel()
	meshes := newFixture(t, 2).startValidators(disableProbes)
	link, socket := confirmDatagramPath(t, meshes[0], meshes[1])
	testutil.WaitUntil(t, testTimeout, "the probes have ended", func() bool { return getReceivedSequence(meshes[1], 0) == 2 })
	for _, isLost := range []bool{false, true} {
		if isLost {
			socket.sealDatagram(nil, meshes[0].getTime(), nil)
		}
		socket.sendDatagram(link, meshes[0].getTime(), [][]byte{{1}})
		receiveData(t, meshes[1].Live)
		if rate := meshes[1].GetDatagramLossRate(); (rate > 0) != isLost {
			t.Errorf("the loss rate is %f with isLost %t", rate, isLost)
		}
	}
}

func TestBlockedDatagramsLoseNoMessage(t *testing.T) {
	t.Parallel()
	meshes := newFixture(t, 2).startValidators()
	_, socket := waitForDatagramSocket(t, meshes[0], 1)
	_, blocked := waitForDatagramSocket(t, meshes[1], 0)
	blocked.mutex.Lock()
	blocked.receivedSequence = 1 << 60
	blocked.mutex.Unlock()
	for index := range byte(50) {
		meshes[0].Send(1, transport.LaneDatagram, []byte{1, index})
		if message := receiveData(t, meshes[1].Live); message.Data[1] != index {
			t.Fatalf("received message %d, expected %d", message.Data[1], index)
		}
	}
	socket.mutex.Lock()
	defer socket.mutex.Unlock()
	if socket.sentSequence == 0 || socket.acknowledgedSequence != 0 {
		t.Errorf("%d probes were sent and %d acknowledged, expected only unacknowledged ones", socket.sentSequence, socket.acknowledgedSequence)
	}
}

func TestDatagramFloodStaysWithinItsSendersBudgetAndBuffer(t *testing.T) {
	t.Parallel()
	meshes := newFixture(t, 3).startValidators(disableProbes)
	hostileLink, hostile := confirmDatagramPath(t, meshes[1], meshes[0])
	honestLink, _ := confirmDatagramPath(t, meshes[2], meshes[0])
	meshes[0].PauseReading(1, time.Hour)
	sequence := getReceivedSequence(meshes[0], 1)
	for range 5000 {
		hostile.sendDatagram(hostileLink, 0, [][]byte{make([]byte, 1000)})
		testutil.RequireNoError(t, hostile.rawConn.Control(func(descriptor uintptr) { _, _ = rawsocket.WriteDescriptor(descriptor, make([]byte, 1000)) }))
	}
	testutil.WaitUntil(t, testTimeout, "the flood has arrived", func() bool { return getReceivedSequence(meshes[0], 1) > sequence+1 })
	meshes[2].Send(honestLink.peer.id, transport.LaneDatagram, []byte{3})
	if message := receiveData(t, meshes[0].Live); message.Peer != 2 {
		t.Errorf("received a message of the paused peer %d, expected that of peer 2", message.Peer)
	}
	if stats := findPeerStats(meshes[0], 1); !stats.IsConnected || stats.PenaltyCount != 0 {
		t.Errorf("peer 1 is %+v, expected no penalty for datagrams that anyone can forge", stats)
	}
}

func TestDatagramsShareTheBudgetOfTheConnection(t *testing.T) {
	budget, now, count := newPeerBudget(300, true, newSharedBudgets(1)), time.Now(), 0
	for budget.tryCharge(now, maxDatagramMessages, 100) {
		count += maxDatagramMessages
	}
	if count != messageBurst || budget.own.messages.AllowN(now, 1) {
		t.Errorf("datagrams carried %d messages, expected them to use up the burst of %d", count, messageBurst)
	}
}
