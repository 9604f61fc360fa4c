package client

import (
	"cmp"
	"context"
	"fmt"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/bulrush-network/bulrush/internal/rpc"
	"github.com/bulrush-network/bulrush/internal/rpc/api"
	"github.com/bulrush-network/bulrush/internal/rpc/rpctest"
)

var (
	// testServers maps each host and port to its *testServer.
	testServers     sync.Map
	testServerCount atomic.Int64
)

// testServer is an HTTP server without sockets, so it also runs in a synctest bubble. It implements net.Listener.
type testServer struct {
	URL         string
	Stop        func()
	connections chan net.Conn
	closed      chan struct{}
}

func (s *testServer) Addr() net.Addr { return new(net.TCPAddr) }
func (s *testServer) Close() error   { return nil }

func (s *testServer) Accept() (net.Conn, error) {
	select {
	case connection := <-s.connections:
		return connection, nil
	case <-s.closed:
		return nil, net.ErrClosed
	}
}

// dialTestServer connects to a testServer, and refuses every other address.
func dialTestServer(_ context.Context, _, address string) (net.Conn, error) {
	if value, found := testServers.Load(address); found {
		server := value.(*testServer)
		clientSide, serverSide := net.Pipe()
		select {
		case server.connections <- serverSide:
			return clientSide, nil
		case <-server.closed:
		}
	}
	return nil, &net.OpError{Op: "dial", Err: syscall.ECONNREFUSED}
}

// listenInMemory runs server until Stop or the end of the test.
func listenInMemory(t testing.TB, server *http.Server) *testServer {
	address := fmt.Sprintf("node%d.test:80", testServerCount.Add(1))
	listener := &testServer{URL: "http://" + address, connections: make(chan net.Conn), closed: make(chan struct{})}
	listener.Stop = sync.OnceFunc(func() {
		testServers.Delete(address)
		close(listener.closed)
		_ = server.Close()
	})
	testServers.Store(address, listener)
	t.Cleanup(listener.Stop)
	go func() { _ = server.Serve(listener) }()
	return listener
}

// newHandler serves config.Backend, or ledger if that is nil.
func newHandler(t testing.TB, ledger *rpctest.Chain, config rpc.Config) *rpc.Handler {
	config.Network, config.Backend = ledger.Network, cmp.Or[api.Backend](config.Backend, ledger)
	handler, err := rpc.NewHandler(config)
	expectNoError(t, err)
	t.Cleanup(handler.Close)
	return handler
}

func startServer(t testing.TB, ledger *rpctest.Chain, config rpc.Config) *testServer {
	handler := newHandler(t, ledger, config)
	return listenInMemory(t, handler.NewServer(handler, nil))
}

// serveManyNodes returns a configuration with 300 URLs on two servers. 40 URLs use the backend hostile.
func serveManyNodes(t *testing.T, ledger *rpctest.Chain, honest, hostile api.Backend) (config Config) {
	for urlCount, backend := range map[int]api.Backend{260: honest, 40: hostile} {
		handler, routes := newHandler(t, ledger, rpc.Config{Backend: backend, Limits: rpc.Limits{RequestsPerSecond: 1_000_000}}), http.NewServeMux()
		server := listenInMemory(t, handler.NewServer(routes, nil))
		for index := range urlCount {
			prefix := fmt.Sprint("/node", index)
			routes.Handle(prefix+"/", http.StripPrefix(prefix, handler))
			config.Nodes = append(config.Nodes, server.URL+prefix)
		}
	}
	return config
}

// startMockServer serves handler for procedure, and an honest node for the others.
func startMockServer(t *testing.T, ledger *rpctest.Chain, procedure string, handler http.Handler) string {
	honest, routes := newHandler(t, ledger, rpc.Config{}), http.NewServeMux()
	routes.Handle("/", honest)
	routes.Handle(procedure, handler)
	return listenInMemory(t, honest.NewServer(routes, nil)).URL
}

// serveFixedResponse returns the URL of a node that gives response to every call of procedure.
func serveFixedResponse(t *testing.T, ledger *rpctest.Chain, procedure string, response proto.Message) string {
	encoded, err := proto.Marshal(response)
	expectNoError(t, err)
	return serveFixedBody(t, ledger, procedure, encoded)
}

func serveFixedBody(t *testing.T, ledger *rpctest.Chain, procedure string, body []byte) string {
	return startMockServer(t, ledger, procedure, http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		writer.Header().Set("Content-Type", request.Header.Get("Content-Type"))
		_, _ = writer.Write(body)
	}))
}
