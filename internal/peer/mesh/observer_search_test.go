package mesh

import (
	"context"
	"errors"
	"net"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/bulrush-network/bulrush/internal/peer/transport"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

// The standby of validator 0 has the registered address. With four validators, the observer has a full set of connections and rotates none.
func TestObserverMovesFromAStandbyToTheHolder(t *testing.T) {
	t.Parallel()
	f, holder, standby := newFixture(t, observerConnectionCount), newIdentity(1, 1), newIdentity(2, 2)
	holders := []transport.Identity{holder, {}, {}, {}}
	shortenAddressInterval := func(durations *timing) { durations.addressInterval = durations.minSleep }
	for index := 1; index < observerConnectionCount; index++ {
		f.startMesh(f.buildConfig(index), shortenAddressInterval).SetLeaseHolders(holders)
	}
	f.startHome(f.buildConfig(0), 0, f.listeners[0], standby, holders)
	config, holderListener := f.buildObserverConfig(), openListener(t)
	config.Addresses = slices.Clone(config.Addresses)
	config.Addresses[0].RegisteredHostPort = config.Addresses[0].HostPort
	var isHolderReachable atomic.Bool
	config.Dial = func(ctx context.Context, id transport.PeerID, address string) (net.Conn, error) {
		if address == holderListener.Addr().String() && !isHolderReachable.Load() {
			return nil, errFirewall
		}
		return Dial(ctx, id, address)
	}
	observer := f.startMesh(config, shortenAddressInterval, func(durations *timing) {
		durations.maxSleep, durations.retryRate.interval = 100*time.Millisecond, durations.minSleep
	})
	isConnectedTo := func(identity transport.Identity) bool {
		link := observer.findConnection(0)
		return link != nil && link.remoteIdentity == identity
	}
	testutil.WaitUntil(t, testTimeout, "the observer is connected to the standby", func() bool { return isConnectedTo(standby) })
	generation := observer.GetConnectionGeneration(0)

	f.startHome(f.buildConfig(0), 0, holderListener, holder, holders)
	testutil.WaitUntil(t, testTimeout, "a dial for the holder has reached the standby", func() bool {
		return errors.Is(findPeerStats(observer, 0).DialError, errOnlyStandby)
	})
	if observer.GetConnectionGeneration(0) != generation || observer.ReachesOnlyStandby(0) {
		t.Error("expected that the search keeps the connection to the standby, and that ReachesOnlyStandby is false in an observer")
	}
	isHolderReachable.Store(true)
	testutil.WaitUntil(t, testTimeout, "the observer is connected to the holder", func() bool { return isConnectedTo(holder) })
	testutil.WaitUntil(t, testTimeout, "the search has ended", func() bool { return !observer.findPeer(0).reachesOnlyStandby() })
}
