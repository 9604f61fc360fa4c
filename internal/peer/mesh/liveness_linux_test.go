package mesh

import (
	"context"
	"errors"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/bulrush-network/bulrush/internal/peer/transport"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

func shortenPathTimeout(durations *timing) {
	durations.pathCheckInterval, durations.pathTimeout = 50*time.Millisecond, time.Second
}

// dropInboundPackets makes the kernel discard every packet for the socket of link.
func dropInboundPackets(t *testing.T, link *connection) {
	filter := unix.SockFprog{Len: 1, Filter: &unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K}}
	var err error
	testutil.RequireNoError(t, link.socket.rawConn.Control(func(descriptor uintptr) {
		err = unix.SetsockoptSockFprog(int(descriptor), unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &filter)
	}))
	if errors.Is(err, unix.EPERM) && unix.Geteuid() != 0 {
		t.Skip("this kernel permits SO_ATTACH_FILTER on a TCP socket only to root")
	}
	testutil.RequireNoError(t, err)
}

func TestDroppedPacketsEndTheConnectionFromEitherEnd(t *testing.T) {
	t.Parallel()
	for senderIndex := range 2 {
		for _, isDataDropped := range []bool{true, false} {
			meshes := newFixture(t, 2).startValidators(shortenPathTimeout, disableProbes)
			sender, receiver, receiverID := meshes[senderIndex], meshes[1-senderIndex], transport.PeerID(1-senderIndex)
			link, reverse := sender.getPeers()[receiverID].connection.Load(), receiver.getPeers()[senderIndex].connection.Load()
			// With an unacknowledged hello, the receiver could time out first.
			testutil.WaitUntil(t, testTimeout, "the receiver's handshake is acknowledged", func() bool {
				status, _ := readPathStatus(reverse.socket.rawConn)
				return status.isDrained
			})
			if isDataDropped {
				dropInboundPackets(t, reverse)
			} else {
				dropInboundPackets(t, link)
			}
			sender.Send(receiverID, transport.LaneLive, []byte{1})
			testutil.WaitUntil(t, testTimeout, "the connection ends", func() bool { return link.ctx.Err() != nil })
			if cause := context.Cause(link.ctx); !errors.Is(cause, errPathTimeout) {
				t.Fatalf("cause is %v, expected a path timeout; the receiver's is %v", cause, context.Cause(reverse.ctx))
			}
			waitUntilConnected(t, meshes...)
		}
	}
}

// The pause exceeds every timeout of an established connection, and the user timeout of its handshake.
func TestPausedReaderKeepsItsConnectionAndMessages(t *testing.T) {
	t.Parallel()
	meshes := newFixture(t, 2).startValidators(func(durations *timing) {
		durations.probeInterval, durations.probeTimeout = 100*time.Millisecond, 5*time.Second
	})
	const messageCount = 112
	for range messageCount {
		meshes[0].Send(1, transport.LaneLive, make([]byte, 64<<10))
	}
	testutil.WaitUntil(t, testTimeout, "reading is paused", meshes[1].getPeers()[0].connection.Load().isPaused.Load)
	time.Sleep(handshakeUserTimeoutMilliseconds*time.Millisecond + 2*time.Second)
	if stats := findPeerStats(meshes[0], 1); !stats.IsConnected || stats.SendQueueBytes == 0 {
		t.Fatalf("stats are %+v, expected a connection with a backlog", stats)
	}
	for range messageCount {
		receiveData(t, meshes[1].Live)
	}
}

func TestPathTimeoutGrowsWithTheHighestDelayOfTheStall(t *testing.T) {
	t.Parallel()
	mesh := newPacedMesh(t, false)
	conn, err := Dial(t.Context(), 0, openListener(t).Addr().String())
	testutil.RequireNoError(t, err)
	link := mesh.newConnection(conn, true)
	defer link.cancel(nil)
	link.peer = mesh.getPeers()[1]
	link.peer.connection.Store(link)
	// isDrained keeps checkPaths from reading the kernel's status.
	link.recordPathStatus(mesh.now, pathStatus{isDrained: true, isRetransmitting: true, retransmissionTimeout: time.Minute})
	link.peer.recordRoundTrip(0, time.Second)
	expectedTime := mesh.now + mesh.timing.pathTimeout + 4*time.Second
	for nextTime := mesh.now; link.ctx.Err() == nil && mesh.now < time.Minute; {
		mesh.now = nextTime
		nextTime = mesh.checkPaths(mesh.now)
	}
	if mesh.now != expectedTime {
		t.Errorf("connection was closed at %s, expected %s", mesh.now, expectedTime)
	}
}

func TestCutPathIsReportedAndRecoversWithoutAHandshake(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 2)
	var isCut atomic.Bool
	var meshes []*Mesh
	for index := range 2 {
		config := f.buildConfig(index)
		config.Dial = func(ctx context.Context, id transport.PeerID, address string) (net.Conn, error) {
			if isCut.Load() {
				return nil, errFirewall
			}
			return Dial(ctx, id, address)
		}
		meshes = append(meshes, f.startMesh(config, shortenPathTimeout))
	}
	waitUntilConnected(t, meshes...)
	link, reverse := meshes[0].getPeers()[1].connection.Load(), meshes[1].getPeers()[0].connection.Load()
	testutil.RequireNoError(t, link.socket.rawConn.Control(func(descriptor uintptr) {
		_, err := unix.GetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_RTO_MAX_MS)
		isCut.Store(err == nil)
	}))
	if !isCut.Load() {
		t.Skip("needs TCP_RTO_MAX_MS, from Linux 6.15")
	}
	dropInboundPackets(t, reverse)
	meshes[0].Send(1, transport.LaneLive, []byte{1})
	testutil.WaitUntil(t, testTimeout, "a redial fails", func() bool {
		return errors.Is(findPeerStats(meshes[0], 1).DialError, errFirewall)
	})
	if meshes[0].IsConnected(1) {
		t.Fatal("the peer counts as connected while its path is dead")
	}
	meshes[0].discardReceived(link.peer)
	testutil.RequireNoError(t, reverse.socket.rawConn.Control(func(descriptor uintptr) {
		testutil.RequireNoError(t, unix.SetsockoptInt(int(descriptor), unix.SOL_SOCKET, unix.SO_DETACH_FILTER, 0))
	}))
	receiveData(t, meshes[1].Live)
	testutil.WaitUntil(t, testTimeout, "the recovery is notified", func() bool { return meshes[0].Live.GetStats().QueuedCount == 1 })
	if !meshes[0].IsConnected(1) || meshes[0].getPeers()[1].connection.Load() != link {
		t.Error("the first connection is not in use after the recovery")
	}
}
