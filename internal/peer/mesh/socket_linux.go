package mesh

import (
	"errors"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// handshakeUserTimeoutMilliseconds closes a connection whose handshake data stays unacknowledged that long.
	handshakeUserTimeoutMilliseconds = 8000
	// userTimeoutMilliseconds applies afterwards. It is long, so that a connection outlasts a zero
	// window or a partition. Mesh.checkPaths detects a dead path much sooner.
	userTimeoutMilliseconds = 900_000
	// maxRetransmissionTimeoutMilliseconds (Linux 6.15 and later) stops the
	// retransmission backoff from delaying a connection that survives a partition.
	// On an older kernel maxRetransmissionWait ends such a connection.
	maxRetransmissionTimeoutMilliseconds = 1000
	unsentLimitBytes                     = 32 << 10
)

func setSocketOptions(_, _ string, rawConn syscall.RawConn) error {
	var optionError error
	err := rawConn.Control(func(descriptor uintptr) {
		optionError = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, handshakeUserTimeoutMilliseconds)
	})
	return errors.Join(err, optionError)
}

// setTCPOption ignores failures, which cost only latency.
func setTCPOption(rawConn syscall.RawConn, option, value int) {
	_ = rawConn.Control(func(descriptor uintptr) {
		_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, option, value)
	})
}

func setEstablishedOptions(rawConn syscall.RawConn) {
	extendRetransmissionLimit(rawConn, 0)
	setTCPOption(rawConn, unix.TCP_USER_TIMEOUT, userTimeoutMilliseconds)
}

func extendRetransmissionLimit(rawConn syscall.RawConn, extension time.Duration) {
	setTCPOption(rawConn, unix.TCP_RTO_MAX_MS, maxRetransmissionTimeoutMilliseconds+int(extension.Milliseconds()))
}

func setUnsentLimit(rawConn syscall.RawConn, isLimited bool) {
	limit := 0 // The system default.
	if isLimited {
		limit = unsentLimitBytes
	}
	setTCPOption(rawConn, unix.TCP_NOTSENT_LOWAT, limit)
}

// delayAcknowledgment selects a mode that the kernel leaves by itself once a delayed acknowledgment has been sent alone.
func delayAcknowledgment(rawConn syscall.RawConn) { setTCPOption(rawConn, unix.TCP_QUICKACK, 0) }

// readUnacknowledgedBytes returns the bytes in the kernel's send buffer, or 0 if the socket is closed.
func (s *socket) readUnacknowledgedBytes() (byteCount int) {
	if s.rawConn != nil {
		_ = s.rawConn.Control(func(descriptor uintptr) { byteCount, _ = unix.IoctlGetInt(int(descriptor), unix.SIOCOUTQ) })
	}
	return byteCount
}

func readPathStatus(rawConn syscall.RawConn) (status pathStatus, isAvailable bool) {
	_ = rawConn.Control(func(descriptor uintptr) {
		if info, err := unix.GetsockoptTCPInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
			status, isAvailable = convertTCPInfo(info), true
		}
	})
	return status, isAvailable
}

func convertTCPInfo(info *unix.TCPInfo) pathStatus {
	return pathStatus{
		isDrained: info.Unacked == 0 && info.Notsent_bytes == 0,
		// Every acknowledgment resets Probes, so one window probe may simply be in flight.
		isRetransmitting:      info.Retransmits > 0 || info.Probes > 1,
		acknowledgedBytes:     info.Bytes_acked,
		roundTrip:             time.Duration(info.Rtt) * time.Microsecond,
		retransmissionTimeout: time.Duration(info.Rto) * time.Microsecond,
	}
}
