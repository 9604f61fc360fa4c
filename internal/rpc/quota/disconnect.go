package quota

import (
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

const disconnectPollInterval = 100 * time.Millisecond

// watchDisconnect closes the connection if its client disconnects before the call of stopWatching.
// Otherwise a connection whose reader waits for the scheduler would keep its lease and be charged.
func (c *Connection) watchDisconnect() (stopWatching func()) {
	if c == nil {
		return func() {}
	}
	var isStopped atomic.Bool
	var pollSocket func()
	pollSocket = func() {
		switch {
		case isStopped.Load():
		case c.isDisconnected():
			c.Close()
		default:
			time.AfterFunc(disconnectPollInterval, pollSocket)
		}
	}
	timer := time.AfterFunc(disconnectPollInterval, pollSocket)
	return func() {
		isStopped.Store(true)
		timer.Stop()
	}
}

// isDisconnected reports whether the socket has received a FIN or a reset. net/http cancels the calls after either.
func (c *Connection) isDisconnected() (isDisconnected bool) {
	socket, hasDescriptor := c.socket.(syscall.Conn)
	if !hasDescriptor {
		return false
	}
	rawSocket, err := socket.SyscallConn()
	if err != nil {
		return false
	}
	// Control fails only if the socket is closed already.
	_ = rawSocket.Control(func(descriptor uintptr) {
		readyCount, err := unix.Poll([]unix.PollFd{{Fd: int32(descriptor), Events: disconnectEvents}}, 0)
		isDisconnected = err == nil && readyCount > 0
	})
	return isDisconnected
}
