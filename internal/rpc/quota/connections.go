package quota

import (
	"context"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
	"golang.org/x/time/rate"
)

// acceptsPerSecond empties the kernel's default backlog in a second. That queue is first in,
// first out, so a lower rate lets one client delay all others.
const acceptsPerSecond = 4096

// Connection is an accepted connection. Its class is the highest of its open calls.
// The methods of a nil Connection do nothing.
type Connection struct {
	id        uint64
	socket    net.Conn
	lease     *Lease
	cancel    context.CancelFunc
	idleTimer *time.Timer
	// streams is nil unless a Listener has accepted the connection.
	streams *streamCounter

	mutex      sync.Mutex
	callCounts [ClassCount]int
}

type connectionKey struct{}

// LimitConnections makes each connection of server hold one unit of pool, and paces its accept loop.
// scheduler, which may be nil, paces the reads of a Listener's connections.
// A connection is idle unless the server's handler calls AddCalls.
func LimitConnections(server *http.Server, pool *Pool, scheduler *Scheduler) {
	acceptLimiter := rate.NewLimiter(acceptsPerSecond, acceptsPerSecond/10)
	// net/http restarts the idle timer of an HTTP/2 connection that closes with an open stream, and the
	// timer retains its buffers. So idleTimer enforces server.IdleTimeout, which must be positive.
	idleTimeout := server.IdleTimeout
	server.IdleTimeout = -1
	if server.TLSConfig != nil {
		adaptToListenerTLS(server)
	}
	// Otherwise net/http would respond to "OPTIONS *" outside the limits of the handler.
	server.DisableGeneralOptionsHandler = true
	unhandledStreams := NewPool(maxUnhandledStreams)
	var connections sync.Map
	var lastID atomic.Uint64
	server.ConnContext = func(ctx context.Context, accepted net.Conn) context.Context {
		time.Sleep(acceptLimiter.Reserve().Delay())
		connection := &Connection{id: lastID.Add(1), socket: accepted}
		ctx, connection.cancel = context.WithCancel(context.WithValue(ctx, connectionKey{}, connection))
		// The first request is unknown yet, so the connection is admitted as if it were a payment.
		connection.lease = pool.NewLease(ParseClient(accepted.RemoteAddr().String()), ClassPayment, connection.Close)
		if streams, isCounted := accepted.(*streamCounter); isCounted {
			// Closing a TLS connection writes an alert, which can block.
			connection.streams, connection.socket = streams, streams.socket
			streams.ctx, streams.connection = ctx, connection
			streams.meter.initializeTasks(ctx, scheduler, connection.lease.client)
			streams.lease = unhandledStreams.NewLease(connection.lease.client, ClassIdle, connection.Close)
		}
		if !connection.lease.TryResize(1) {
			connection.Close()
		}
		connection.lease.SetClass(ClassIdle)
		connection.idleTimer = time.AfterFunc(idleTimeout, connection.Close)
		connections.Store(accepted, connection)
		return ctx
	}
	server.ConnState = func(accepted net.Conn, state http.ConnState) {
		value, found := connections.Load(accepted)
		if !found {
			return
		}
		switch connection := value.(*Connection); state {
		case http.StateNew, http.StateIdle:
			connection.idleTimer.Reset(idleTimeout)
			connection.streams.dropServedStreams()
		case http.StateActive:
			connection.idleTimer.Stop()
		case http.StateClosed, http.StateHijacked:
			connections.Delete(accepted)
			connection.idleTimer.Stop()
			connection.lease.Release()
			connection.streams.addStreams(0, true)
		}
	}
}

// GrowDescriptorTable prepares the process for descriptorCount open files. Each time that Linux
// doubles the table, every thread that opens a file or a socket waits for an RCU grace period.
func GrowDescriptorTable(descriptorCount int) {
	// A failure only leaves the growth for later.
	if highest, err := unix.FcntlInt(uintptr(unix.Stderr), unix.F_DUPFD_CLOEXEC, descriptorCount-1); err == nil {
		_ = unix.Close(highest)
	}
}

// GetConnection returns the connection of a request's context, or nil.
func GetConnection(ctx context.Context) *Connection {
	connection, _ := ctx.Value(connectionKey{}).(*Connection)
	return connection
}

// GetID returns the serial number of the connection, from 1.
func (c *Connection) GetID() uint64 {
	if c == nil {
		return 0
	}
	return c.id
}

// AddCalls adds callCount, which may be negative, to the open calls of class.
func (c *Connection) AddCalls(class Class, callCount int) {
	if c == nil {
		return
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.callCounts[class] += callCount
	if c.streams != nil {
		c.streams.meter.openCallCount.Add(int64(callCount))
		c.streams.meter.openPaymentCount.Store(int64(c.callCounts[ClassPayment]))
		c.streams.meter.hasCarriedPayment.CompareAndSwap(false, class == ClassPayment)
	}
	highest := ClassCount - 1
	for highest > ClassIdle && c.callCounts[highest] == 0 {
		highest--
	}
	c.lease.SetClass(highest)
}

// NoteProgress records that the client has accepted data.
func (c *Connection) NoteProgress() {
	if c != nil {
		c.lease.NoteProgress()
	}
}

// Close closes the socket without blocking.
func (c *Connection) Close() {
	if c != nil {
		c.cancel()
		_ = c.socket.Close() // The server may have closed it already.
	}
}
