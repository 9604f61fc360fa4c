package node

import (
	"errors"
	"log/slog"
	"net"
	"time"

	"golang.org/x/sys/unix"
)

const (
	acceptRetryDelay = 20 * time.Millisecond
	maxUnsentBytes   = 64 << 10
)

// retryingListener fails only once it is closed. http.Server.Serve would
// return at transient errors of accept(2) such as ENOBUFS, ENOMEM and EPROTO.
type retryingListener struct {
	net.Listener
	logger *slog.Logger
}

func (l retryingListener) Accept() (net.Conn, error) {
	for {
		connection, err := l.Listener.Accept()
		limitUnsentBytes(connection)
		if err == nil || errors.Is(err, net.ErrClosed) {
			return connection, err
		}
		l.logger.Warn("accepting an HTTP connection failed", "address", l.Addr(), "error", err)
		time.Sleep(acceptRetryDelay)
	}
}

// limitUnsentBytes makes writes follow the progress of a slow reader. By default a blocked
// write resumes only once a third of the send buffer, which grows to megabytes, is free.
func limitUnsentBytes(connection net.Conn) {
	socket, isTCP := connection.(*net.TCPConn)
	if !isTCP {
		return
	}
	// These calls fail only for a closed socket.
	rawConn, _ := socket.SyscallConn()
	_ = rawConn.Control(func(descriptor uintptr) {
		_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, maxUnsentBytes)
	})
}
