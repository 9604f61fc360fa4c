package quota

import (
	"errors"
	"net"
	"sync"
	"time"
)

const (
	// MaxStreamsPerConnection limits the open HTTP/2 streams of one connection.
	MaxStreamsPerConnection = 256
	// A connection has freeStreamCount unhandled streams, and all share maxUnhandledStreams further ones.
	freeStreamCount     = 2
	maxUnhandledStreams = 1024
	// unlimitedReadTimeout is a positive http.Server.ReadTimeout that never expires.
	unlimitedReadTimeout = 100 * 365 * 24 * time.Hour
)

// Listener lets LimitConnections limit the HTTP/2 streams that never reach the server's handler. net/http
// responds to a request with invalid headers by itself, and holds it until the client reads that response.
//
// net/http has no hook for a new stream. But with a ReadTimeout it clears the socket's read
// deadline once for each, which TestRejectedStreamsAreBounded in package rpc depends on.
type Listener struct{ net.Listener }

// Accept implements net.Listener.
func (l Listener) Accept() (net.Conn, error) {
	accepted, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return &streamCounter{Conn: accepted}, nil
}

// streamCounter is a socket that counts its streams without a call.
type streamCounter struct {
	net.Conn
	lease *Lease

	mutex          sync.Mutex
	unhandledCount int64
	// isStopped is set once the connection has closed or turned out to use HTTP/1.
	isStopped bool
}

// SetReadDeadline implements net.Conn.
func (s *streamCounter) SetReadDeadline(deadline time.Time) error {
	if deadline.IsZero() {
		s.addStreams(1, false)
	}
	return s.Conn.SetReadDeadline(deadline)
}

// CloseWrite lets net/http end a response before it discards an unread request.
func (s *streamCounter) CloseWrite() error {
	if socket, isSupported := s.Conn.(interface{ CloseWrite() error }); isSupported {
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
		_ = s.Close() // The server may have closed it already.
	}
}

// NoteRequest records that a request has reached the server's handler.
func (c *Connection) NoteRequest(isHTTP2 bool) {
	if c != nil {
		c.streams.addStreams(-1, !isHTTP2)
	}
}
