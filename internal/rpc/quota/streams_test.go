package quota

import (
	"net"
	"net/http"
	"testing"
	"testing/synctest"
	"time"
)

// net/http drops some canceled streams without a call, so valid requests can leave a count behind.
func TestEarlierUnhandledStreamsDoNotCloseAnotherConnection(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		server := &http.Server{IdleTimeout: time.Minute}
		LimitConnections(server, NewPool(100), nil)
		openStreams := func(streamCount int) *streamCounter {
			socket, _ := net.Pipe()
			counter := &streamCounter{Conn: socket, socket: socket}
			server.ConnContext(t.Context(), counter)
			for range streamCount {
				_ = counter.SetReadDeadline(time.Time{})
			}
			synctest.Wait()
			return counter
		}
		isOpen := func(counter *streamCounter) bool { return counter.SetWriteDeadline(time.Time{}) == nil }
		oldest := openStreams(10 * maxUnhandledStreams)
		if burst := openStreams(16); !isOpen(oldest) || !isOpen(burst) {
			t.Fatal("one connection has used up the limit")
		}
		server.ConnState(oldest, http.StateIdle)
		if size := oldest.lease.size; size != 0 {
			t.Errorf("a connection without streams holds %d", size)
		}
		first := openStreams(MaxStreamsPerConnection)
		for range 2 * maxUnhandledStreams / MaxStreamsPerConnection {
			if !isOpen(openStreams(MaxStreamsPerConnection)) {
				t.Fatal("the newest connection was closed")
			}
		}
		if isOpen(first) || !isOpen(oldest) {
			t.Errorf("the oldest holder is open: %t, the idle connection: %t; expected only the latter", isOpen(first), isOpen(oldest))
		}
	})
}
