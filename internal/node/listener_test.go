package node

import (
	"bufio"
	"context"
	"io"
	"log/slog"
	"net"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

type failingListener struct {
	net.Listener
	hasFailed atomic.Bool
}

func (l *failingListener) Accept() (net.Conn, error) {
	if !l.hasFailed.Swap(true) {
		return nil, syscall.ENOBUFS
	}
	return l.Listener.Accept()
}

func TestHTTPServiceSurvivesAnAcceptError(t *testing.T) {
	socket, err := net.Listen("tcp", "127.0.0.1:0")
	testutil.RequireNoError(t, err)
	listener, n := &failingListener{Listener: socket}, &node{logger: slog.New(slog.DiscardHandler)}
	n.addHTTPService("API", &http.Server{Handler: http.NotFoundHandler()}, listener)
	ctx, cancel := context.WithCancel(t.Context())
	var services errgroup.Group
	for _, service := range n.services {
		services.Go(func() error { return service(ctx) })
	}
	response, err := http.Get("http://" + socket.Addr().String())
	cancel()
	testutil.RequireNoError(t, services.Wait())
	testutil.RequireNoError(t, err)
	defer response.Body.Close()
	if !listener.hasFailed.Load() || response.StatusCode != http.StatusNotFound {
		t.Errorf("accept failed: %t; status is %d, expected 404", listener.hasFailed.Load(), response.StatusCode)
	}
}

func TestHTTPSocketLimitsItsUnsentBytes(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	testutil.RequireNoError(t, err)
	defer listener.Close()
	dialed, err := net.Dial("tcp", listener.Addr().String())
	testutil.RequireNoError(t, err)
	defer dialed.Close()
	accepted, err := retryingListener{Listener: listener}.Accept()
	testutil.RequireNoError(t, err)
	defer accepted.Close()
	file, err := accepted.(*net.TCPConn).File()
	testutil.RequireNoError(t, err)
	defer file.Close()
	if limit, err := unix.GetsockoptInt(int(file.Fd()), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT); limit != maxUnsentBytes {
		t.Errorf("the limit is %d with error %v, expected %d", limit, err, maxUnsentBytes)
	}
}

// startMetricsInBubble serves the metrics port in memory, with handler in place of the routes unless it is nil.
// It returns connectionCount connections to it.
func startMetricsInBubble(t *testing.T, connectionCount int, handler http.HandlerFunc) (connections []net.Conn) {
	t.Helper()
	listener, n := make(testutil.PipeListener), &node{logger: slog.New(slog.DiscardHandler), profiler: newStageProfiler(nil)}
	n.inspector.latest = &snapshot{time: time.Now()}
	n.addHTTPService("metrics", n.newMetricsServer(func(routes http.Handler) http.Handler {
		if handler == nil {
			return routes
		}
		return handler
	}), listener)
	var services errgroup.Group
	for _, service := range n.services {
		services.Go(func() error { return service(t.Context()) })
	}
	t.Cleanup(func() { testutil.RequireNoError(t, services.Wait()) })
	for range connectionCount {
		clientEnd, serverEnd := net.Pipe()
		listener <- serverEnd
		connections = append(connections, clientEnd)
	}
	return connections
}

func requireHealthyResponse(t *testing.T, connection net.Conn) {
	t.Helper()
	_, err := io.WriteString(connection, "GET /healthz HTTP/1.1\r\nHost: node\r\n\r\n")
	testutil.RequireNoError(t, err)
	response, err := http.ReadResponse(bufio.NewReader(connection), nil)
	testutil.RequireNoError(t, err)
	testutil.RequireNoError(t, response.Body.Close())
	if response.StatusCode != http.StatusOK {
		t.Fatalf("status is %s, expected 200", response.Status)
	}
}

func TestMetricsListenerKeepsBusyConnections(t *testing.T) {
	testutil.RunInBubble(t, func(t *testing.T) {
		connections := startMetricsInBubble(t, 8, nil)
		for _, connection := range slices.Repeat(connections, 100) {
			requireHealthyResponse(t, connection)
		}
	})
}

func TestPreemptedProbeDoesNotDelayTheNext(t *testing.T) {
	const preemptionTime = time.Second
	testutil.RunInBubble(t, func(t *testing.T) {
		preemptOnce := sync.OnceFunc(func() { time.Sleep(preemptionTime) })
		connections := startMetricsInBubble(t, 2, func(http.ResponseWriter, *http.Request) { preemptOnce() })
		startTime := time.Now()
		for _, connection := range connections {
			requireHealthyResponse(t, connection)
		}
		if elapsed := time.Since(startTime); elapsed != preemptionTime {
			t.Errorf("both probes took %s, expected only the preemption of %s", elapsed, preemptionTime)
		}
	})
}
