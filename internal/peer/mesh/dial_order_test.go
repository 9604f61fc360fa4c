package mesh

import (
	"context"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/bulrush-network/bulrush/internal/peer/transport"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

func TestAddressThatFailsTheHandshakeDoesNotHideASlowerOne(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 1)
	f.startValidators()
	host, port, err := net.SplitHostPort(f.addresses[0].HostPort)
	testutil.RequireNoError(t, err)
	config := f.buildObserverConfig()
	config.Addresses = []Address{{HostPort: net.JoinHostPort("validator.test", port)}}
	config.LookupHost = func(context.Context, string) ([]string, error) { return []string{"127.0.0.2", host}, nil }
	var closedCount atomic.Int64
	config.Dial = func(ctx context.Context, id transport.PeerID, address string) (net.Conn, error) {
		if address == f.addresses[0].HostPort {
			time.Sleep(2 * nextAddressDelay)
			return Dial(ctx, id, address)
		}
		closedCount.Add(1)
		local, remote := net.Pipe()
		return local, remote.Close()
	}
	observer := f.startMesh(config, func(durations *timing) { durations.dialTimeout = testTimeout })
	testutil.WaitUntil(t, testTimeout, "the observer is connected after a failed handshake", func() bool {
		return observer.IsConnected(0) && closedCount.Load() != 0
	})
}

func TestAdvertisedMappedWildcardIsNeitherRecordedNorDialed(t *testing.T) {
	t.Parallel()
	const wildcard, registered = "[::ffff:0.0.0.0]:1", "192.0.2.1:1"
	config := newFixture(t, 1).buildObserverConfig()
	config.Addresses = []Address{{HostPort: registered, RegisteredHostPort: registered}}
	config.Dial = func(_ context.Context, _ transport.PeerID, address string) (net.Conn, error) {
		t.Errorf("%s was dialed", address)
		return nil, errFirewall
	}
	mesh, err := New(config)
	testutil.RequireNoError(t, err)
	mesh.learnAddress(mesh.getPeers()[0], wildcard, true)
	if address := mesh.getPeers()[0].address.HostPort; address != registered {
		t.Errorf("address is %s, expected %s", address, registered)
	}
	// An earlier release may have stored it.
	mesh.connectAddress(0, wildcard, time.Second)
}
