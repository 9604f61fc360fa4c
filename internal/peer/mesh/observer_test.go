package mesh

import (
	"errors"
	"fmt"
	"net"
	"net/netip"
	"sync/atomic"
	"testing"
	"time"

	"github.com/bulrush-network/bulrush/internal/peer/transport"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

func TestLargeMessagesOfObserversDoNotDelayAnotherObserver(t *testing.T) {
	const slotCount, duration = 16, 5 * time.Minute
	config := newFixture(t, 1).buildConfig(0)
	config.MaxObservers = slotCount
	for _, hostileCount := range []int{3, slotCount - 1} {
		testutil.RunInBubble(t, func(t *testing.T) {
			mesh, err := New(config)
			testutil.RequireNoError(t, err)
			var hostileBytes atomic.Int64
			for _, slot := range mesh.getPeers()[2 : 2+hostileCount] {
				go func() {
					for slot.budget.chargeFrame(&connection{peer: slot, ctx: t.Context()}, time.Now(), transport.MaxMessageSize) == nil {
						hostileBytes.Add(transport.MaxMessageSize)
					}
				}()
			}
			honest := &connection{peer: mesh.getPeers()[1], ctx: t.Context()}
			for start := time.Now(); time.Since(start) < duration; time.Sleep(20 * time.Millisecond) {
				testutil.RequireNoError(t, honest.peer.budget.chargeFrame(honest, time.Now(), 1<<10))
			}
			if paused := time.Duration(honest.peer.budget.pausedNanos.Load()); paused != 0 {
				t.Errorf("%d hostile observers paused another one for %s, expected 0", hostileCount, paused)
			}
			if rate := hostileBytes.Load() / int64(duration.Seconds()); rate < observerByteRate*8/10 || rate > observerByteRate*11/10 {
				t.Errorf("%d hostile observers were read at %d bytes a second, expected %d", hostileCount, rate, observerByteRate)
			}
		})
	}
}

// sourceListener gives each accepted connection the source address 10.network.0.host.
type sourceListener struct {
	net.Listener
	network, host atomic.Uint32
}

type sourceConn struct {
	net.Conn
	source net.Addr
}

func (c sourceConn) RemoteAddr() net.Addr { return c.source }

func (l *sourceListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	return sourceConn{conn, &net.TCPAddr{IP: net.IPv4(10, byte(l.network.Load()), 0, byte(l.host.Load()))}}, err
}

func TestObserverTakesASlotFromAHostThatHoldsAll(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 1)
	listener := &sourceListener{Listener: f.listeners[0]}
	f.listeners[0] = listener
	validator := f.startValidators()[0]
	var observers []*Mesh
	for _, host := range []uint32{1, 1, 2} {
		listener.host.Store(host)
		observer := f.startMesh(f.buildObserverConfig())
		testutil.WaitUntil(t, testTimeout, "the observer is connected", func() bool { return observer.IsConnected(0) })
		observers = append(observers, observer)
	}
	testutil.WaitUntil(t, testTimeout, "the second observer is refused", func() bool {
		return errors.Is(findPeerStats(observers[1], 0).DialError, refusalObserverLimit)
	})
	if !observers[0].IsConnected(0) || !observers[2].IsConnected(0) {
		t.Errorf("expected one observer of each host, got %+v", validator.ListPeers())
	}
}

func TestSlotsAreDividedAmongSourceNetworks(t *testing.T) {
	for _, test := range []struct {
		// Each holder has its index in place of %d.
		holderFormat, source string
		isAdmitted           bool
	}{
		{"10.0.0.%d", "10.0.1.1", true},
		{"10.0.%d.1", "10.1.0.1", true},
		{"2001:db8::%d", "2001:db8:0:1::1", true},
		{"2001:db8:%d::1", "10.0.0.1", true},
		{"2001:db8::%d", "2001:db8::ff", false},
		{"10.%d.0.1", "11.0.0.1", false},
	} {
		var slots []*peer
		for index := range 16 {
			slots = append(slots, &peer{peerState: peerState{source: netip.MustParseAddr(fmt.Sprintf(test.holderFormat, index))}})
		}
		if isAdmitted := findExcessSlot(slots, netip.MustParseAddr(test.source)) != nil; isAdmitted != test.isAdmitted {
			t.Errorf("isAdmitted is %t for %+v", isAdmitted, test)
		}
	}
}

func TestObserversWithOneKeyGetASlotEach(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 1)
	validator, config := f.startValidators()[0], f.buildObserverConfig()
	for slot := transport.FirstObserverID; slot < transport.FirstObserverID+2; slot++ {
		observer := f.startMesh(config)
		testutil.WaitUntil(t, testTimeout, "the observer has its own slot", func() bool {
			return observer.IsConnected(0) && validator.IsConnected(slot)
		})
	}
	if stats := findPeerStats(validator, transport.FirstObserverID); !stats.IsConnected || stats.ConnectCount != 1 {
		t.Errorf("the first observer has lost its connection: %+v", stats)
	}
}
