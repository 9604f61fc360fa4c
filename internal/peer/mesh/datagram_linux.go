package mesh

import (
	"errors"
	"net"
	"syscall"

	"golang.org/x/sys/unix"
)

const (
	// maxPacketHeaderSize covers the headers of IPv6 and UDP.
	maxPacketHeaderSize = 48
	// maxLinkSegmentSize exceeds the segments of jumbo frames.
	maxLinkSegmentSize = 16 << 10
)

// dialDatagrams returns a UDP socket with the addresses of stream, and the largest datagram that fits in one packet.
func dialDatagrams(stream *socket) (conn *net.UDPConn, maxSize int, err error) {
	var info *unix.TCPInfo
	var optionErr error
	err = stream.rawConn.Control(func(descriptor uintptr) {
		info, optionErr = unix.GetsockoptTCPInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO)
	})
	if err = errors.Join(err, optionErr); err != nil {
		return nil, 0, err
	}
	// TCP's segment size includes the limits of the peer and of middleboxes. But on
	// a virtual link with very large packets it is only half of the initial window.
	maxSize = int(info.Snd_mss)
	if maxSize > maxLinkSegmentSize {
		maxSize = min(int(info.Pmtu), maxDatagramSize) - maxPacketHeaderSize
	}
	// All inbound connections have the same local port.
	dialer := net.Dialer{LocalAddr: (*net.UDPAddr)(stream.LocalAddr().(*net.TCPAddr)), Control: allowAddressReuse}
	dialed, err := dialer.Dial("udp", stream.RemoteAddr().String())
	conn, _ = dialed.(*net.UDPConn)
	return conn, maxSize, err
}

func allowAddressReuse(_, _ string, rawConn syscall.RawConn) error {
	var optionErr error
	err := rawConn.Control(func(descriptor uintptr) {
		optionErr = unix.SetsockoptInt(int(descriptor), unix.SOL_SOCKET, unix.SO_REUSEADDR, 1)
	})
	return errors.Join(err, optionErr)
}
