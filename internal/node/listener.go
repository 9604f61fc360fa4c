package node

import (
	"errors"
	"log/slog"
	"net"
	"time"
)

const acceptRetryDelay = 20 * time.Millisecond

// retryingListener fails only once it is closed. http.Server.Serve would
// return at transient errors of accept(2) such as ENOBUFS, ENOMEM and EPROTO.
type retryingListener struct {
	net.Listener
	logger *slog.Logger
}

func (l retryingListener) Accept() (net.Conn, error) {
	for {
		connection, err := l.Listener.Accept()
		if err == nil || errors.Is(err, net.ErrClosed) {
			return connection, err
		}
		l.logger.Warn("accepting an HTTP connection failed", "address", l.Addr(), "error", err)
		time.Sleep(acceptRetryDelay)
	}
}
