package mesh

import (
	"time"

	"golang.org/x/sys/unix"

	"github.com/bulrush-network/bulrush/internal/peer/transport"
)

const (
	// initialWindowSegments is TCP's initial congestion window (RFC 6928).
	initialWindowSegments = 10
	// maxInitialWindowBytes fits the initial receive window of 64 KiB with the framing of a message.
	maxInitialWindowBytes = 56 << 10
)

// readTCPInfo returns nil if peer has no TCP connection.
func (m *Mesh) readTCPInfo(peer transport.PeerID) (info *unix.TCPInfo) {
	if link := m.findPeer(peer).connection.Load(); link != nil && link.socket.rawConn != nil {
		_ = link.socket.rawConn.Control(func(descriptor uintptr) { // It fails only if the socket is closed.
			if read, err := unix.GetsockoptTCPInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
				info = read
			}
		})
	}
	return info
}

// MeasureRoundTrip returns the shortest recent round-trip time to peer, as the kernel has seen it.
func (m *Mesh) MeasureRoundTrip(peer transport.PeerID) (roundTrip time.Duration, isKnown bool) {
	if info := m.readTCPInfo(peer); info != nil {
		return time.Duration(info.Min_rtt) * time.Microsecond, true
	}
	return 0, false
}

// GetInitialWindowBytes implements transport.Connections.
func (m *Mesh) GetInitialWindowBytes(peer transport.PeerID) int {
	if info := m.readTCPInfo(peer); info != nil {
		return min(initialWindowSegments*int(info.Snd_mss), maxInitialWindowBytes)
	}
	return 0
}
