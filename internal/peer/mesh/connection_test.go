package mesh

import (
	"bytes"
	"context"
	"encoding/hex"
	"errors"
	"io"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/crypto/keys"
	"github.com/bulrush-network/bulrush/internal/peer/transport"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

func TestSimultaneousDialsConvergeOnOneConnection(t *testing.T) {
	t.Parallel()
	meshes := newFixture(t, 12).startValidators(func(durations *timing) { durations.secondDialerDelay = 0 })
	for _, sender := range meshes {
		for target := range meshes {
			sender.Send(transport.PeerID(target), transport.LaneLive, []byte{1, byte(sender.selfIndex)})
		}
	}
	for _, receiver := range meshes {
		senders := map[transport.PeerID]bool{}
		for len(senders) < len(meshes)-1 {
			message := receiveData(t, receiver.Live)
			if senders[message.Peer] || transport.PeerID(message.Data[1]) != message.Peer {
				t.Fatalf("message %v from peer %d is repeated or misattributed", message.Data, message.Peer)
			}
			senders[message.Peer] = true
		}
	}
}

func TestOneWayFirewallInEitherDirection(t *testing.T) {
	t.Parallel()
	for blockedIndex := range 2 {
		f := newFixture(t, 2)
		blockedConfig := f.buildConfig(blockedIndex)
		blockedConfig.Dial = refuseDials
		blocked, other := f.startMesh(blockedConfig), transport.PeerID(1-blockedIndex)
		testutil.WaitUntil(t, testTimeout, "a dial has failed", func() bool { return errors.Is(findPeerStats(blocked, other).DialError, errFirewall) })
		waitUntilConnected(t, blocked, f.startMesh(f.buildConfig(int(other))))
		if stats := findPeerStats(blocked, other); stats.IsOutbound || !errors.Is(stats.DialError, errFirewall) {
			t.Errorf("stats are %+v, expected an inbound connection and the dial error", stats)
		}
	}
}

func TestRestartedPeerReplacesItsStaleConnection(t *testing.T) {
	t.Parallel()
	for restartedIndex := range 2 {
		f := newFixture(t, 2)
		survivorConfig, oldConfig := f.buildConfig(1-restartedIndex), f.buildConfig(restartedIndex)
		link := &faultyLink{}
		survivorConfig.Dial, oldConfig.Dial = refuseDials, link.dialPeer
		survivor := f.startMesh(survivorConfig, disableProbes)
		waitUntilConnected(t, survivor, f.startMesh(oldConfig, disableProbes))
		link.isDropping.Store(true)

		newConfig := f.buildConfig(restartedIndex)
		newConfig.Listener = openListener(t)
		newConfig.Addresses[restartedIndex].HostPort = newConfig.Listener.Addr().String()
		waitUntilConnected(t, survivor, f.startMesh(newConfig))
		stats := findPeerStats(survivor, transport.PeerID(restartedIndex))
		if !errors.Is(stats.DisconnectError, errReplaced) || stats.Address != newConfig.Listener.Addr().String() {
			t.Errorf("stats are %+v, expected a replaced connection and the new address", stats)
		}
	}
}

func TestPinnedAddressIgnoresAdvertisements(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 3)
	learned := make(chan string, 1)
	configs := []Config{f.buildConfig(0), f.buildConfig(1), f.buildConfig(2)}
	configs[0].Addresses[2].IsPinned = true
	configs[1].OnAddress = func(_ chain.ValidatorIndex, address string) { learned <- address }
	configs[2].Listener = openListener(t)
	moved := configs[2].Listener.Addr().String()
	configs[2].Addresses[2].HostPort = moved
	for index := range configs {
		configs[index].Dial = refuseDialsOf(f.addresses[2].HostPort)
	}
	meshes := []*Mesh{f.startMesh(configs[0]), f.startMesh(configs[1]), f.startMesh(configs[2])}
	waitUntilConnected(t, meshes...)
	if address := <-learned; address != moved || findPeerStats(meshes[0], 2).Address != f.addresses[2].HostPort {
		t.Errorf("learned %s and pinned %s, expected %s and %s", address, findPeerStats(meshes[0], 2).Address, moved, f.addresses[2].HostPort)
	}
}

func TestProbesDetectASilentPathAndRedialAfterItHeals(t *testing.T) {
	t.Parallel()
	link := &faultyLink{}
	dialer, acceptor := startFaultyPair(t, link, func(durations *timing) {
		durations.probeInterval, durations.urgentProbeInterval = time.Hour, 20*time.Millisecond
		durations.unresponsiveAfter, durations.probeTimeout = 100*time.Millisecond, time.Hour
	})
	dialer.SetUrgent(true)
	testutil.WaitUntil(t, testTimeout, "several probes get a response", func() bool { return dialer.GetStats().ProbeCount >= 3 })
	link.isDropping.Store(true)
	testutil.WaitUntil(t, testTimeout, "the peer is unresponsive", func() bool { stats := findPeerStats(dialer, 1); return stats.IsConnected && !stats.IsResponsive })
	// The timeout would end the unresponsive state, so it applies only from here on.
	dialer.mutex.Lock()
	dialer.timing.probeTimeout = time.Second
	dialer.mutex.Unlock()
	testutil.WaitUntil(t, testTimeout, "the probe times out", func() bool { return errors.Is(findPeerStats(dialer, 1).DisconnectError, errProbeTimeout) })
	link.isDropping.Store(false)
	waitUntilConnected(t, dialer, acceptor)
}

func TestPenaltyEndsAndBlockDoesNot(t *testing.T) {
	t.Parallel()
	meshes := newFixture(t, 2).startValidators()
	meshes[1].Send(0, transport.LaneLive, []byte{1})
	testutil.WaitUntil(t, testTimeout, "the message is queued", func() bool { return meshes[0].Live.GetStats().QueuedBytes == 1 })
	// The penalty is the longest one, and the test shortens it once the peer has seen it.
	setMaxPenalty(meshes[0], 1)
	meshes[0].Penalize(1, errors.New("bad unit"))
	if _, found := meshes[0].Live.Receive(); found || meshes[0].IsConnected(1) {
		t.Fatal("a penalized peer kept its connection or its queued message")
	}
	testutil.WaitUntil(t, testTimeout, "the peer learns of its penalty", func() bool { return errors.Is(findPeerStats(meshes[1], 0).DialError, refusalPenalized) })
	meshes[0].mutex.Lock()
	meshes[0].getPeers()[1].penalizedUntil -= maxPenalty - minPenalty
	meshes[0].mutex.Unlock()
	waitUntilConnected(t, meshes...)

	meshes[0].BanPeer(1)
	handshakeCount := meshes[0].GetStats().HandshakeCount
	testutil.WaitUntil(t, testTimeout, "the peer learns that it is blocked", func() bool { return errors.Is(findPeerStats(meshes[1], 0).DialError, refusalBlocked) })
	if count := meshes[0].GetStats().HandshakeCount; count != handshakeCount || meshes[0].IsConnected(1) {
		t.Errorf("a blocked peer caused %d TLS handshakes", count-handshakeCount)
	}
}

func TestObserversShareBoundedSlots(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 1)
	validator := f.startValidators()[0]
	var observers []*Mesh
	for expectedID := transport.FirstObserverID; expectedID < transport.FirstObserverID+2; expectedID++ {
		observer := f.startMesh(f.buildObserverConfig())
		observers = append(observers, observer)
		testutil.WaitUntil(t, testTimeout, "the observer is connected", func() bool { return observer.IsConnected(0) })
		observer.Send(0, transport.LaneBulk, []byte{transport.FirstCatchUpRequestKind})
		if request := receiveData(t, validator.Requests); request.Peer != expectedID {
			t.Fatalf("observer has id %d, expected %d", request.Peer, expectedID)
		}
		validator.Send(expectedID, transport.LaneBulk, []byte{transport.FirstCatchUpResponseKind})
		receiveData(t, observer.Bulk)
	}
	late := f.startMesh(f.buildObserverConfig())
	testutil.WaitUntil(t, testTimeout, "the third observer is refused", func() bool { return errors.Is(findPeerStats(late, 0).DialError, refusalObserverLimit) })
	if failedAt := findPeerStats(late, 0).DialFailedAt; !failedAt.IsZero() {
		t.Errorf("DialFailedAt is %s, expected zero for a validator without a free slot", failedAt)
	}
	observers[0].Close()
	testutil.WaitUntil(t, testTimeout, "the third observer gets the free slot", func() bool { return late.IsConnected(0) })
}

func TestObserverConnectsToFewValidatorsAndRotatesThem(t *testing.T) {
	t.Parallel()
	f := newFixture(t, observerConnectionCount+2)
	f.startValidators()
	observer := f.startMesh(f.buildObserverConfig(), func(durations *timing) {
		durations.rotationInterval, durations.maxSleep = 50*time.Millisecond, 50*time.Millisecond
	})
	observer.SetUrgent(true)
	testutil.WaitUntil(t, testTimeout, "every validator was connected once", func() bool {
		connectedCount, visitedCount := 0, 0
		for _, stats := range observer.ListPeers() {
			visitedCount += int(min(stats.ConnectCount, 1))
			if stats.IsConnected {
				connectedCount++
			}
		}
		if connectedCount > observerConnectionCount {
			t.Fatalf("observer has %d connections, expected at most %d", connectedCount, observerConnectionCount)
		}
		return visitedCount == len(f.keys)
	})
}

// A preamble with a valid tag, as an eavesdropper could replay it, must not authenticate a connection.
func TestWrongKeyFailsTheHandshakeInBothDirections(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 2)
	honest := f.startMesh(f.buildConfig(0))
	impostor, err := New(f.buildConfig(1))
	testutil.RequireNoError(t, err)
	impostor.tlsConfig, err = buildTLSConfig(keys.Generate(), f.network.ChainID, supportedVersions)
	testutil.RequireNoError(t, err)
	impostor.Start()
	defer impostor.Close()
	// A refusal at the handshake rate replaces either error.
	var hasDialFailed, hasInboundFailed bool
	testutil.WaitUntil(t, testTimeout, "both directions have failed", func() bool {
		stats := findPeerStats(honest, 1)
		isKeyError := func(err error) bool { return err != nil && strings.Contains(err.Error(), "peer has key") }
		hasDialFailed, hasInboundFailed = hasDialFailed || isKeyError(stats.DialError), hasInboundFailed || isKeyError(stats.InboundError)
		return hasDialFailed && hasInboundFailed
	})
	if count := findPeerStats(honest, 1).ConnectCount; count != 0 {
		t.Errorf("impostor was connected %d times", count)
	}
}

func TestBadPreamblesAreRefusedBeforeTLS(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 2)
	config := f.buildConfig(0)
	config.Dial = refuseDials
	mesh := f.startMesh(config, func(durations *timing) { durations.pendingTimeout = testTimeout })
	otherVersion := (&preamble{}).encodePreamble()
	otherVersion[len(preambleMagic)] = 9
	for expected, encoded := range map[refusal][]byte{
		refusalMalformed: (&preamble{versions: supportedVersions, chainID: f.network.ChainID, dialer: 2}).encodePreamble(),
		refusalVersion:   otherVersion,
		refusalChain:     (&preamble{versions: supportedVersions, dialer: 1}).encodePreamble(),
		refusalTarget:    (&preamble{versions: supportedVersions, chainID: f.network.ChainID, dialer: 1, target: 1}).encodePreamble(),
		refusalTag:       (&preamble{versions: supportedVersions, chainID: f.network.ChainID, dialer: 1}).encodePreamble(),
	} {
		conn, err := Dial(context.Background(), 0, f.addresses[0].HostPort)
		testutil.RequireNoError(t, err)
		_, err = conn.Write(encoded)
		testutil.RequireNoError(t, err)
		if response, _ := io.ReadAll(conn); !bytes.Equal(response, encodeRefusal(expected, supportedVersions)) {
			t.Errorf("response is %x, expected %q", response, expected)
		}
		_ = conn.Close()
	}
	if count := mesh.GetStats().HandshakeCount; count != 0 {
		t.Errorf("bad preambles caused %d TLS handshakes", count)
	}
}

func TestConnectionFloodFromTheSameAddressDoesNotLockOutAValidator(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 2)
	config := f.buildConfig(0)
	config.Dial = refuseDials
	target := f.startMesh(config)
	const floodCount = 3 * extraPendingCount
	for index := range floodCount {
		conn, err := net.Dial("tcp", f.addresses[0].HostPort)
		testutil.RequireNoError(t, err)
		defer conn.Close()
		// Half are silent; the others claim to be the validator or an observer.
		if index%2 == 0 {
			_, _ = conn.Write((&preamble{versions: supportedVersions, chainID: f.network.ChainID, dialer: []uint16{1, observerIndex}[index/2%2]}).encodePreamble())
		}
	}
	testutil.WaitUntil(t, testTimeout, "the flood is accepted", func() bool { return target.GetStats().AcceptedCount >= floodCount })
	waitUntilConnected(t, target, f.startMesh(f.buildConfig(1)))
	if stats := target.GetStats(); stats.PendingCount > extraPendingCount+2 || stats.HandshakeCount > 2*observerHandshakeBurst {
		t.Errorf("%d connections are pending after %d handshakes, expected both to be bounded", stats.PendingCount, stats.HandshakeCount)
	}
}

func TestHandshakeLayouts(t *testing.T) {
	first, second := keys.FromSeed([32]byte{1}), keys.FromSeed([32]byte{2})
	key, err := derivePreambleKey(first, second.GetPublicKey())
	testutil.RequireNoError(t, err)
	sent := preamble{versions: versionRange{0, 3}, chainID: chain.Hash{7}, dialer: 1, target: 2, session: 3}
	sent.tag = sent.computeTag(key)
	const expectedPreamble = "424c52530003" + "0700000000000000000000000000000000000000000000000000000000000000" +
		"00010002" + "0000000000000003" + "00000000" + "a5ffb5e978e048d658feea7cc3cb0c3f"
	if encoded := hex.EncodeToString(sent.encodePreamble()); encoded != expectedPreamble {
		t.Errorf("preamble is %s, expected %s", encoded, expectedPreamble)
	}
	const expectedHello = "0100002d" + "01000000000000000000000000000000" + "02000000000000000000000000000000" + "00" + "0000000000000005" + "03613a31"
	if encoded := hex.EncodeToString(hello{identity: newIdentity(1, 2), session: 5, record: "a:1"}.encodeFrame()); encoded != expectedHello {
		t.Errorf("hello is %s, expected %s", encoded, expectedHello)
	}
}
