package mesh

import (
	"fmt"
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/bulrush-network/bulrush/internal/peer/transport"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

func TestObserverGetsASlotWhileOtherNetworksHoldAll(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 1)
	listener := &sourceListener{Listener: f.listeners[0]}
	f.listeners[0] = listener
	validator := f.startValidators(func(limits *timing) { limits.leaseDuration = time.Hour })[0]
	var observers []*Mesh
	for network := range uint32(3) {
		listener.network.Store(network)
		observer := f.startMesh(f.buildObserverConfig())
		testutil.WaitUntil(t, testTimeout, "the observer is connected", func() bool {
			return observer.IsConnected(0) && validator.IsConnected(transport.FirstObserverID) && validator.IsConnected(transport.FirstObserverID+1) == (network > 0)
		})
		observers = append(observers, observer)
	}
	testutil.WaitUntil(t, testTimeout, "the second observer is disconnected", func() bool { return !observers[1].IsConnected(0) })
	if !observers[0].IsConnected(0) || !observers[2].IsConnected(0) {
		t.Errorf("expected the first and the third observer, got %+v", validator.ListPeers())
	}
}

// leaseModel has 16 occupied slots of different networks, whose holders change only by leases.
type leaseModel struct {
	queue  leaseQueue
	slots  []*peer
	limits timing
	now    time.Duration
}

func newLeaseModel() *leaseModel {
	model := &leaseModel{limits: getDefaultTiming(4)}
	for index := range byte(16) {
		slot := &peer{peerState: peerState{source: netip.AddrFrom4([4]byte{10, index, 0, 0})}}
		slot.connection.Store(&connection{})
		model.slots = append(model.slots, slot)
	}
	return model
}

func (m *leaseModel) dialFrom(source netip.Addr, completesHandshake bool) {
	if slot := m.queue.requestLease(m.slots, source, m.now, &m.limits); slot != nil && completesHandshake {
		slot.source = source
	}
}

func (m *leaseModel) countSlots(network netip.Prefix) int {
	return len(slices.DeleteFunc(slices.Clone(m.slots), func(slot *peer) bool { return !network.Contains(slot.source) }))
}

// The hostile hosts dial four times as often as the honest one, and some abort their handshakes or stop dialing.
func TestManyHostsCannotExcludeAnObserver(t *testing.T) {
	t.Parallel()
	const duration, step = 20 * time.Minute, 2500 * time.Millisecond
	for _, test := range []struct {
		networkCount, hostCount byte
		honestAddress           string
		maxOutage               time.Duration
	}{
		{16, 1, "11.0.0.1", 40 * time.Second},
		{17, 1, "10.3.9.9", 70 * time.Second},
		{16, 20, "11.0.0.1", 2 * time.Minute},
		{64, 1, "11.0.0.1", 6 * time.Minute},
	} {
		t.Run(fmt.Sprint(test), func(t *testing.T) {
			model, random, honest := newLeaseModel(), rand.New(rand.NewPCG(1, 2)), netip.MustParseAddr(test.honestAddress)
			var servedAt, outageAt time.Duration
			for ; model.now < duration; model.now += step {
				for _, index := range random.Perm(int(test.networkCount) * int(test.hostCount)) {
					network, host := byte(index%int(test.networkCount)), byte(index/int(test.networkCount))
					if random.IntN(4) != 0 {
						model.dialFrom(netip.AddrFrom4([4]byte{10, network, 0, host}), random.IntN(4) != 0)
					}
				}
				if model.now%model.limits.maxBackoff == 0 {
					model.dialFrom(honest, true)
				}
				switch {
				case model.countSlots(netip.PrefixFrom(honest, 32)) == 0:
					if heldTime := servedAt - outageAt; heldTime > 0 && heldTime < model.limits.leaseDuration-step {
						t.Fatalf("the observer held its slot for %s, expected at least %s", heldTime, model.limits.leaseDuration)
					}
					outageAt = model.now
				default:
					servedAt = model.now
				}
				if model.now-servedAt > test.maxOutage {
					t.Fatalf("the observer has had no slot from %s to %s, expected at most %s", servedAt, model.now, test.maxOutage)
				}
			}
			for index, slot := range model.slots[:8] {
				if expected := netip.AddrFrom4([4]byte{10, byte(index), 0, 0}); slot.source != expected {
					t.Errorf("slot %d has source %s, expected %s", index, slot.source, expected)
				}
			}
		})
	}
}

func TestOneNetworkGetsOneLease(t *testing.T) {
	t.Parallel()
	model, network := newLeaseModel(), netip.MustParsePrefix("11.0.0.0/16")
	for ; model.now < 5*time.Minute; model.now += 10 * time.Second {
		for host := range 2 * maxWaitingSources {
			model.dialFrom(netip.AddrFrom4([4]byte{11, 0, byte(host >> 8), byte(host)}), true)
		}
		if count := model.countSlots(network); count != 1 || len(model.queue.waiters) > maxWaitingSources {
			t.Fatalf("the network has %d slots and %d waiters, expected 1 and at most %d", count, len(model.queue.waiters), maxWaitingSources)
		}
	}
}
