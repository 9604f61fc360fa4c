package mesh

import (
	"time"

	"golang.org/x/sys/unix"

	"github.com/bulrush-network/bulrush/internal/peer/transport"
)

// MeasureRoundTrip returns the shortest recent round-trip time to peer, as the kernel has seen it.
func (m *Mesh) MeasureRoundTrip(peer transport.PeerID) (roundTrip time.Duration, isKnown bool) {
	link := m.findPeer(peer).connection.Load()
	if link == nil || link.socket.rawConn == nil {
		return 0, false
	}
	_ = link.socket.rawConn.Control(func(descriptor uintptr) { // It fails only if the socket is closed.
		if info, err := unix.GetsockoptTCPInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
			roundTrip, isKnown = time.Duration(info.Min_rtt)*time.Microsecond, true
		}
	})
	return roundTrip, isKnown
}
