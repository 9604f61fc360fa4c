package mesh

import (
	"context"
	"errors"
	"net"
	"sync/atomic"
	"testing"

	"golang.org/x/time/rate"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/peer/transport"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

// startHome starts a process of the validator with index that accepts connections on listener and advertises it.
func (f *fixture) startHome(config Config, index int, listener net.Listener, identity transport.Identity, holders []transport.Identity) *Mesh {
	config.Listener, config.Addresses[index].HostPort = listener, listener.Addr().String()
	process, err := New(config)
	testutil.RequireNoError(f.t, err)
	process.timing.secondDialerDelay, process.timing.minBackoff, process.timing.maxBackoff = 0, process.timing.minSleep, 5*process.timing.minSleep
	process.timing.retryRate.interval = process.timing.minSleep
	process.getPeers()[1-index].handshakeLimiter.SetLimit(rate.Inf)
	process.SetIdentity(identity)
	process.SetLeaseHolders(holders)
	process.Start()
	f.t.Cleanup(process.Close)
	return process
}

// Each of two sites has one holder and the standby of the other. No holder has its registered address.
func TestHoldersReconnectAlthoughStandbysHaveTheirSlots(t *testing.T) {
	t.Parallel()
	f, holders := newFixture(t, 2), []transport.Identity{newIdentity(1, 1), newIdentity(2, 2)}
	standbyListeners := []net.Listener{openListener(t), openListener(t)}
	var isPartitioned atomic.Bool
	var storedAddresses [2]atomic.Value
	var holderMeshes, standbyMeshes [2]*Mesh
	for index := range 2 {
		config, remoteHolder := f.buildConfig(index), f.addresses[1-index].HostPort
		config.Addresses[1-index].RegisteredHostPort = "127.0.0.1:1"
		config.Dial = func(ctx context.Context, id transport.PeerID, address string) (net.Conn, error) {
			if address == "127.0.0.1:1" || (isPartitioned.Load() && address == remoteHolder) {
				return nil, errFirewall
			}
			return Dial(ctx, id, address)
		}
		storedAddresses[index].Store(remoteHolder)
		config.OnAddress = func(_ chain.ValidatorIndex, address string) { storedAddresses[index].Store(address) }
		isPartitioned.Store(true)
		holderMeshes[index] = f.startHome(config, index, f.listeners[index], holders[index], holders)
	}
	for index := range 2 {
		standbyMeshes[index] = f.startHome(f.buildConfig(index), index, standbyListeners[index], newIdentity(byte(3+index), 3), holders)
		// Its record is the latest of its key.
		standbyMeshes[index].mutex.Lock()
		standbyMeshes[index].signOwnRecord(1 << 60)
		standbyMeshes[index].mutex.Unlock()
		standbyMeshes[index].SetIdentity(newIdentity(byte(3+index), 4))
	}
	var generations [2]uint64
	for index, holder := range holderMeshes {
		remote := transport.PeerID(1 - index)
		testutil.WaitUntil(t, testTimeout, "a dial for the holder has reached its standby", func() bool {
			return holder.ReachesOnlyStandby(remote) && errors.Is(findPeerStats(holder, remote).DialError, errOnlyStandby)
		})
		testutil.WaitUntil(t, testTimeout, "the standby has one connection", func() bool { return hasSingleConnection(standbyMeshes[remote], holder) })
		generations[index] = holder.GetConnectionGeneration(remote)
	}
	for index, holder := range holderMeshes {
		remote, handshakeCount := transport.PeerID(1-index), holder.GetStats().HandshakeCount
		testutil.WaitUntil(t, testTimeout, "further dials have reached the standby", func() bool { return holder.GetStats().HandshakeCount >= handshakeCount+2 })
		if holder.GetConnectionGeneration(remote) != generations[index] {
			t.Errorf("a dial of holder %d has replaced its connection to the standby", index)
		}
		if stored := storedAddresses[index].Load(); stored != f.addresses[remote].HostPort {
			t.Errorf("holder %d has stored the address %s, expected %s", index, stored, f.addresses[remote].HostPort)
		}
	}
	isPartitioned.Store(false)
	waitUntilConnected(t, holderMeshes[:]...)
	testutil.WaitUntil(t, testTimeout, "both standbys are connected as standbys", func() bool {
		return standbyMeshes[0].IsStandbyAt(1) && standbyMeshes[1].IsStandbyAt(0)
	})
	if holderMeshes[0].ReachesOnlyStandby(1) || holderMeshes[1].ReachesOnlyStandby(0) {
		t.Error("a holder counts as a standby")
	}
}

func TestOnlyTheLeaseHolderReplacesALaterRecordOfItsKey(t *testing.T) {
	t.Parallel()
	f, own := newFixture(t, 2), newIdentity(1, 1)
	process := f.startHome(f.buildConfig(0), 0, f.listeners[0], own, []transport.Identity{newIdentity(3, 3), {}})
	later := &addressRecord{key: process.config.Key.GetPublicKey(), sequence: 1 << 60, address: "192.0.2.1:1"}
	process.mutex.Lock()
	if process.storeAddressRecord(later); process.addressRecords[later.key] != later || process.ownRecord.address == later.address {
		t.Errorf("the standby offers %+v and has %+v in its hello, expected the later record and its own", process.addressRecords[later.key], process.ownRecord)
	}
	process.mutex.Unlock()
	process.SetLeaseHolders([]transport.Identity{own, {}})
	process.mutex.Lock()
	defer process.mutex.Unlock()
	if latest := process.addressRecords[later.key]; latest.sequence <= later.sequence || latest.address != f.listeners[0].Addr().String() {
		t.Errorf("the new holder offers %+v, expected its own address with a later sequence", latest)
	}
}

func TestHolderSearchPrefersAnotherAddressThanTheStandbys(t *testing.T) {
	t.Parallel()
	const formerAddress, latestAddress = "192.0.2.1:1", "192.0.2.2:1"
	target, link := &peer{}, &connection{remoteAddress: formerAddress}
	target.address.HostPort, target.holderAddress, target.failureCount = latestAddress, formerAddress, 1
	link.lacksLease.Store(true)
	if target.connection.Store(link); target.selectDialAddress() != latestAddress {
		t.Errorf("the next dial goes to %s, expected %s", target.selectDialAddress(), latestAddress)
	}
}
