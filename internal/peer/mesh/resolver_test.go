package mesh

import (
	"context"
	"net"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/bulrush-network/bulrush/internal/peer/transport"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

func TestSlowLookupAndDeadFirstAddressDoNotPreventADial(t *testing.T) {
	t.Parallel()
	const deadHost = "127.0.0.2"
	f := newFixture(t, 1)
	f.startValidators()
	host, port, err := net.SplitHostPort(f.addresses[0].HostPort)
	testutil.RequireNoError(t, err)
	config := f.buildObserverConfig()
	config.Addresses = []Address{{HostPort: net.JoinHostPort("validator.test", port)}}
	config.LookupHost = func(ctx context.Context, _ string) ([]string, error) {
		select {
		case <-time.After(getDefaultTiming(1).dialTimeout + 100*time.Millisecond):
			return []string{deadHost, host}, nil
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
	var deadDialCount atomic.Int64
	config.Dial = func(ctx context.Context, id transport.PeerID, address string) (net.Conn, error) {
		if strings.HasPrefix(address, host) {
			return Dial(ctx, id, address)
		}
		deadDialCount.Add(1)
		<-ctx.Done()
		return nil, ctx.Err()
	}
	observer := f.startMesh(config)
	testutil.WaitUntil(t, testTimeout, "the observer is connected after a dial of the dead address", func() bool {
		return observer.IsConnected(0) && deadDialCount.Load() != 0
	})
}

func TestEverySpellingOfLocalhostIsLocal(t *testing.T) {
	for address, expected := range map[string]bool{"LOCALHOST:1": true, "localhost.:1": true, "a.localhost:1": true, "notlocalhost:1": false} {
		if IsLocalAddress(address) != expected {
			t.Errorf("IsLocalAddress(%q) is %t", address, !expected)
		}
	}
}

func TestObserverFallsBackFromAWrongAdvertisedAddress(t *testing.T) {
	t.Parallel()
	const wrongAddress = "127.0.0.1:1"
	f := newFixture(t, 1)
	f.startValidators()
	config := f.buildObserverConfig()
	config.Addresses = []Address{{HostPort: wrongAddress, RegisteredHostPort: f.addresses[0].HostPort}}
	var wrongDialCount atomic.Int64
	config.Dial = func(ctx context.Context, id transport.PeerID, address string) (net.Conn, error) {
		if address == wrongAddress {
			wrongDialCount.Add(1)
			return nil, errFirewall
		}
		return Dial(ctx, id, address)
	}
	observer := f.startMesh(config)
	testutil.WaitUntil(t, testTimeout, "the observer is connected after a dial of the wrong address", func() bool {
		return observer.IsConnected(0) && wrongDialCount.Load() != 0
	})
}

func TestAdvertisedNameOfARemoteValidatorCannotLeadToThisHost(t *testing.T) {
	t.Parallel()
	const name, remote = "validator.test:1", "192.0.2.1:1"
	f := newFixture(t, 1)
	for address, isAllowed := range map[Address]bool{
		{HostPort: name, RegisteredHostPort: remote}:        false,
		{HostPort: name, RegisteredHostPort: name}:          true,
		{HostPort: name, RegisteredHostPort: "127.0.0.1:2"}: true,
		{HostPort: name, IsPinned: true}:                    true,
	} {
		var dialCount atomic.Int64
		config := f.buildObserverConfig()
		config.Addresses = []Address{address}
		config.LookupHost = func(context.Context, string) ([]string, error) { return []string{"127.0.0.1", "::1", "0.0.0.0"}, nil }
		config.Dial = func(context.Context, transport.PeerID, string) (net.Conn, error) {
			dialCount.Add(1)
			return nil, errFirewall
		}
		mesh, err := New(config)
		testutil.RequireNoError(t, err)
		if err := mesh.connectAddress(0, name, time.Second).err; err == nil || (dialCount.Load() != 0) != isAllowed {
			t.Errorf("%+v: %d dials and error %v, expected isAllowed to be %t", address, dialCount.Load(), err, isAllowed)
		}
	}
}
