//go:build !linux

package mesh

import (
	"errors"
	"net"
	"syscall"
	"time"
)

// Outside Linux, probes alone detect dead connections, and a live message may
// wait behind the bulk data in the kernel's send buffer. All messages take the TCP connection.

func dialDatagrams(*socket) (*net.UDPConn, int, error) { return nil, 0, errors.ErrUnsupported }

func setSocketOptions(_, _ string, _ syscall.RawConn) error { return nil }

func setUnsentLimit(syscall.RawConn, bool) {}

func delayAcknowledgment(syscall.RawConn) {}

func setEstablishedOptions(syscall.RawConn) {}

func extendRetransmissionLimit(syscall.RawConn, time.Duration) {}

func readPathStatus(syscall.RawConn) (pathStatus, bool) { return pathStatus{}, false }

func (*socket) readUnacknowledgedBytes() int { return 0 }
