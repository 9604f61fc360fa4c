package mesh

import (
	"context"
	"crypto/sha256"
	"errors"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/crypto/keys"
	"github.com/bulrush-network/bulrush/internal/peer/transport"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

const testTimeout = 20 * time.Second

var errFirewall = errors.New("dial refused by the test's firewall")

// fixture is a validator set.
type fixture struct {
	t         testing.TB
	network   *chain.Network
	keys      []*keys.PrivateKey
	listeners []net.Listener
	addresses []Address
}

// newFixture binds a listener on loopback for each validator.
func newFixture(t testing.TB, validatorCount int) *fixture {
	f := newUnboundFixture(t, validatorCount)
	for index := range validatorCount {
		f.listeners[index] = openListener(t)
		f.addresses[index].HostPort = f.listeners[index].Addr().String()
	}
	return f
}

// newUnboundFixture is for meshes that never start. Their listeners would take the ports
// that other tests have closed, and a dial of such a port would hang instead of failing.
func newUnboundFixture(t testing.TB, validatorCount int) *fixture {
	f := &fixture{t: t, listeners: make([]net.Listener, validatorCount), addresses: make([]Address, validatorCount)}
	var publicKeys []chain.PublicKey
	var weights []chain.Weight
	for index := range validatorCount {
		f.keys = append(f.keys, keys.FromSeed([32]byte{byte(index), byte(index >> 8)}))
		publicKeys, weights = append(publicKeys, f.keys[index].GetPublicKey()), append(weights, 1)
	}
	validators, err := chain.NewValidatorSet(publicKeys, weights)
	testutil.RequireNoError(t, err)
	// All tests use the same keys, and a parallel one can reuse a closed port, so each has its own chain id.
	f.network = &chain.Network{ChainID: sha256.Sum256([]byte(t.Name())), Validators: validators}
	return f
}

func openListener(t testing.TB) net.Listener {
	listener, err := Listen("127.0.0.1:0")
	testutil.RequireNoError(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	return listener
}

func (f *fixture) buildConfig(index int) Config {
	return Config{Network: f.network, Key: f.keys[index], Listener: f.listeners[index], Addresses: append([]Address(nil), f.addresses...), MaxObservers: 2}
}

func (f *fixture) buildObserverConfig() Config {
	return Config{Network: f.network, Key: keys.Generate(), Addresses: f.addresses}
}

func (f *fixture) startMesh(config Config, adjustments ...func(*timing)) *Mesh {
	mesh, err := New(config)
	testutil.RequireNoError(f.t, err)
	mesh.timing.secondDialerDelay, mesh.timing.minBackoff, mesh.timing.maxBackoff = 50*time.Millisecond, 20*time.Millisecond, 200*time.Millisecond
	mesh.timing.maxDatagramSilence = time.Hour
	for _, adjustTiming := range adjustments {
		adjustTiming(&mesh.timing)
	}
	mesh.Start()
	f.t.Cleanup(mesh.Close)
	return mesh
}

// startValidators returns once every pair is connected and no dial is in progress.
func (f *fixture) startValidators(adjustments ...func(*timing)) (meshes []*Mesh) {
	for index := range f.keys {
		meshes = append(meshes, f.startMesh(f.buildConfig(index), adjustments...))
	}
	waitUntilConnected(f.t, meshes...)
	return meshes
}

func waitUntilConnected(t testing.TB, meshes ...*Mesh) {
	t.Helper()
	testutil.WaitUntil(t, testTimeout, "both ends of every pair use one connection", func() bool {
		for _, first := range meshes {
			for _, second := range meshes {
				if first != second && !hasSingleConnection(first, second) {
					return false
				}
			}
		}
		return true
	})
}

func hasSingleConnection(local, remote *Mesh) bool {
	local.mutex.Lock()
	defer local.mutex.Unlock()
	target := local.getPeers()[remote.selfIndex]
	link, reverse := target.connection.Load(), remote.getPeers()[local.selfIndex].connection.Load()
	return link != nil && reverse != nil && link.generation == reverse.generation && !target.isDialing && target.inboundHandshake == nil
}

func refuseDials(context.Context, transport.PeerID, string) (net.Conn, error) {
	return nil, errFirewall
}

// refuseDialsOf replaces a closed listener at refusedAddress, whose port any process could bind.
func refuseDialsOf(refusedAddresses ...string) DialFunc {
	return func(ctx context.Context, id transport.PeerID, address string) (net.Conn, error) {
		if slices.Contains(refusedAddresses, address) {
			return nil, errFirewall
		}
		return Dial(ctx, id, address)
	}
}

// disableProbes also disables the probes that follow a slow connect, which ignore probeInterval, and the requests for addresses.
func disableProbes(durations *timing) {
	durations.probeInterval, durations.probeRate.burstTime, durations.addressInterval = time.Hour, -time.Hour, time.Hour
}

// setMaxPenalty makes the next penalty of the peer with id last for maxPenalty.
func setMaxPenalty(mesh *Mesh, id transport.PeerID) {
	mesh.mutex.Lock()
	defer mesh.mutex.Unlock()
	mesh.getPeers()[id].penalty = maxPenalty
}

// receiveData returns the next message that is not a notification.
func receiveData(t testing.TB, inbox *Inbox) Message {
	t.Helper()
	for {
		if message, found := inbox.Receive(); message.Data != nil {
			return message
		} else if !found {
			select {
			case <-inbox.GetSignal():
			case <-time.After(testTimeout):
				t.Fatal("timed out waiting for a message")
			}
		}
	}
}

func findPeerStats(mesh *Mesh, id transport.PeerID) PeerStats {
	for _, stats := range mesh.ListPeers() {
		if stats.ID == id {
			return stats
		}
	}
	return PeerStats{}
}

// faultyLink is a dial function whose connections can stall or lose everything.
type faultyLink struct {
	// writeGate is locked to stall writes.
	writeGate  sync.RWMutex
	isDropping atomic.Bool
	writeCount atomic.Int64
}

type faultyConn struct {
	net.Conn
	link *faultyLink
}

func (l *faultyLink) dialPeer(ctx context.Context, id transport.PeerID, address string) (net.Conn, error) {
	if l.isDropping.Load() {
		return nil, errFirewall
	}
	conn, err := Dial(ctx, id, address)
	return faultyConn{conn, l}, err
}

func (c faultyConn) Write(data []byte) (int, error) {
	c.link.writeCount.Add(1)
	c.link.writeGate.RLock()
	defer c.link.writeGate.RUnlock()
	if c.link.isDropping.Load() {
		return len(data), nil
	}
	return c.Conn.Write(data)
}

func (c faultyConn) Read(buffer []byte) (int, error) {
	for {
		if count, err := c.Conn.Read(buffer); err != nil || !c.link.isDropping.Load() {
			return count, err
		}
	}
}

// startFaultyPair connects validator 0 to validator 1 over link only.
func startFaultyPair(t testing.TB, link *faultyLink, adjustments ...func(*timing)) (dialer, acceptor *Mesh) {
	f := newFixture(t, 2)
	dialerConfig, acceptorConfig := f.buildConfig(0), f.buildConfig(1)
	dialerConfig.Dial, acceptorConfig.Dial = link.dialPeer, refuseDials
	dialer, acceptor = f.startMesh(dialerConfig, adjustments...), f.startMesh(acceptorConfig, adjustments...)
	waitUntilConnected(t, dialer, acceptor)
	return dialer, acceptor
}
