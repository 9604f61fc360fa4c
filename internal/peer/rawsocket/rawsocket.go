// Package rawsocket reads and writes non-blocking sockets without telling the Go scheduler. An
// ordinary system call wakes the runtime's monitor thread, which costs two context switches, and may
// hand the processor to another thread (journal/decisions/cpu-per-round.md, journal/decisions/peer-send-path.md).
//
// The monitor thread preempts goroutines. It still wakes at the next timer or file operation.
package rawsocket

import (
	"errors"
	"io"
	"net"
	"syscall"
)

// Listener applies WrapConnection to each accepted connection.
type Listener struct{ net.Listener }

// Accept implements net.Listener.
func (l Listener) Accept() (net.Conn, error) {
	accepted, err := l.Listener.Accept()
	return WrapConnection(accepted), err
}

type connection struct {
	*net.TCPConn
	rawConn syscall.RawConn
}

// WrapConnection replaces Read and Write of a TCP connection, and returns any other one unchanged.
func WrapConnection(conn net.Conn) net.Conn {
	tcpConn, isTCP := conn.(*net.TCPConn)
	if !isTCP {
		return conn
	}
	rawConn, _ := tcpConn.SyscallConn() // It fails only for a nil connection.
	return &connection{tcpConn, rawConn}
}

// Read implements net.Conn.
func (c *connection) Read(buffer []byte) (int, error) {
	if len(buffer) == 0 {
		return 0, nil
	}
	var count int
	var callErr error
	pollErr := c.rawConn.Read(func(descriptor uintptr) bool {
		for {
			count, callErr = ReadDescriptor(descriptor, buffer)
			if !errors.Is(callErr, syscall.EINTR) {
				return !errors.Is(callErr, syscall.EAGAIN)
			}
		}
	})
	if err := c.buildError("read", pollErr, callErr); err != nil {
		return 0, err
	}
	if count == 0 {
		return 0, io.EOF
	}
	return count, nil
}

// Write implements net.Conn.
func (c *connection) Write(data []byte) (int, error) {
	var writtenCount int
	var callErr error
	pollErr := c.rawConn.Write(func(descriptor uintptr) bool {
		for writtenCount < len(data) {
			var count int
			count, callErr = WriteDescriptor(descriptor, data[writtenCount:])
			if callErr == nil {
				writtenCount += count
			} else if !errors.Is(callErr, syscall.EINTR) {
				return !errors.Is(callErr, syscall.EAGAIN)
			}
		}
		return true
	})
	return writtenCount, c.buildError("write", pollErr, callErr)
}

// buildError returns an error like that of a net.TCPConn, whose Op field net/http compares.
func (c *connection) buildError(operation string, pollErr, callErr error) error {
	cause := callErr
	if pollErr != nil {
		cause = errors.Unwrap(pollErr)
	}
	if cause == nil {
		return pollErr
	}
	return &net.OpError{Op: operation, Net: "tcp", Source: c.LocalAddr(), Addr: c.RemoteAddr(), Err: cause}
}
