package p2p

import (
	"errors"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	// userTimeoutMilliseconds closes a connection whose data stays unacknowledged
	// that long, so real traffic detects a dead path without heartbeats.
	userTimeoutMilliseconds = 5000
	// maxRetransmissionTimeoutMilliseconds (Linux 6.15 and later) stops the
	// retransmission backoff from delaying a connection that survives a partition.
	maxRetransmissionTimeoutMilliseconds = 1000
	unsentLimitBytes                     = 32 << 10
)

func setSocketOptions(_, _ string, rawConn syscall.RawConn) error {
	var optionError error
	err := rawConn.Control(func(descriptor uintptr) {
		optionError = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, userTimeoutMilliseconds)
		// On an older kernel the user timeout bounds the backoff instead.
		_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_RTO_MAX_MS, maxRetransmissionTimeoutMilliseconds)
	})
	return errors.Join(err, optionError)
}

// setUnsentLimit ignores failures, which cost only latency.
func setUnsentLimit(rawConn syscall.RawConn, isLimited bool) {
	limit := 0 // The system default.
	if isLimited {
		limit = unsentLimitBytes
	}
	_ = rawConn.Control(func(descriptor uintptr) {
		_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, limit)
	})
}

// delayAcknowledgment ignores failures, which cost only latency. The kernel
// leaves this mode by itself once a delayed acknowledgment has been sent alone.
func delayAcknowledgment(rawConn syscall.RawConn) {
	_ = rawConn.Control(func(descriptor uintptr) {
		_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_QUICKACK, 0)
	})
}

// writeDescriptor writes to a non-blocking socket without telling the Go
// scheduler, which would hand the processor to another thread during a write
// that takes over 20 microseconds (journal/peer-send-path.md).
func writeDescriptor(descriptor uintptr, data []byte) (int, error) {
	count, _, errno := unix.RawSyscall(unix.SYS_WRITE, descriptor, uintptr(unsafe.Pointer(&data[0])), uintptr(len(data)))
	if errno != 0 {
		return 0, errno
	}
	return int(count), nil
}
