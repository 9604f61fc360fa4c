package quota

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"sync"
)

const (
	// MaxStreamsPerConnection limits the open HTTP/2 streams of one connection.
	MaxStreamsPerConnection = 256
	// A connection has freeStreamCount unhandled streams, and all share maxUnhandledStreams further ones.
	freeStreamCount     = 2
	maxUnhandledStreams = 1024
)

// streamCounter is a socket that counts its streams without a call. net/http responds to a
// request with invalid headers by itself, and holds it until the client reads that response.
//
// net/http has no hook for a new stream, so httpScanner reports each one that it finds in the received frames.
type streamCounter struct {
	net.Conn
	// socket and plaintext are the layers below Conn. They are equal without TLS.
	socket, plaintext net.Conn
	// tlsState is set once the handshake is complete, before net/http gets any data.
	tlsState *tls.ConnectionState
	meter    readMeter
	// LimitConnections sets ctx, connection and lease.
	ctx        context.Context
	connection *Connection
	lease      *Lease

	mutex          sync.Mutex
	unhandledCount int64
	// isStopped is set once the connection has closed or turned out to use HTTP/1.
	isStopped bool
}

// Close implements net.Conn. It also ends a read that waits for the scheduler.
func (s *streamCounter) Close() error {
	defer s.connection.Close()
	return s.Conn.Close()
}

// CloseWrite lets net/http end a response before it discards an unread request.
func (s *streamCounter) CloseWrite() error {
	if socket, isSupported := s.plaintext.(interface{ CloseWrite() error }); isSupported {
		return socket.CloseWrite()
	}
	return errors.ErrUnsupported
}

func (s *streamCounter) addStreams(count int64, isStopped bool) {
	if s == nil {
		return
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	hadLease := s.unhandledCount > freeStreamCount
	s.unhandledCount, s.isStopped = min(max(0, s.unhandledCount+count), MaxStreamsPerConnection), s.isStopped || isStopped
	if s.isStopped {
		s.unhandledCount = 0
	}
	if !hadLease && s.unhandledCount <= freeStreamCount {
		return
	}
	// A new stream usually gets its call at once. In the higher class it evicts the client's oldest holder.
	s.lease.SetClass(ClassPayment)
	defer s.lease.SetClass(ClassBulk)
	if !s.lease.TryResize(max(0, s.unhandledCount-freeStreamCount)) {
		s.connection.Close()
	}
}

// dropServedStreams follows the end of the connection's last open stream. net/http
// reads one frame ahead, so the count may omit one stream that is about to open.
func (s *streamCounter) dropServedStreams() { s.addStreams(-MaxStreamsPerConnection, false) }

// NoteRequest records that a request has reached the server's handler.
func (c *Connection) NoteRequest(isHTTP2 bool) {
	if c != nil {
		c.streams.addStreams(-1, !isHTTP2)
	}
}
