package rpc_test

import (
	"crypto/tls"
	"io"
	"net"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/bulrush-network/bulrush/internal/rpc"
	"github.com/bulrush-network/bulrush/internal/rpc/quota"
	"github.com/bulrush-network/bulrush/internal/rpc/rpctest"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

type addressedConnection struct {
	net.Conn
	address net.Addr
}

func (c addressedConnection) RemoteAddr() net.Addr { return c.address }

func dialTLSFrom(listener testutil.PipeListener, host byte) *tls.Conn {
	clientEnd, serverEnd := net.Pipe()
	listener <- addressedConnection{serverEnd, &net.TCPAddr{IP: net.IPv4(127, 0, 0, host)}}
	return tls.Client(clientEnd, &tls.Config{InsecureSkipVerify: true, CurvePreferences: []tls.CurveID{tls.X25519}})
}

func TestConnectionBurstDoesNotDelayAnotherAddress(t *testing.T) {
	certificateSource := httptest.NewTLSServer(nil)
	certificateSource.Close()
	ledger := rpctest.NewChain(t, "test")
	testutil.RunInBubble(t, func(t *testing.T) {
		handler, err := rpc.NewHandler(rpc.Config{Backend: ledger, Network: ledger.Network})
		testutil.RequireNoError(t, err)
		server := handler.NewServer(handler, &tls.Config{Certificates: certificateSource.TLS.Certificates, SessionTicketsDisabled: true})
		defer server.Close()
		listener := make(testutil.PipeListener, 4096)
		go func() { _ = server.Serve(quota.Listener{Listener: listener, TLSConfig: server.TLSConfig}) }()
		for index := range 4000 {
			connection := dialTLSFrom(listener, 2)
			defer connection.NetConn().Close()
			if index < 3600 {
				testutil.RequireNoError(t, connection.Close())
			} else {
				go func() { _ = connection.Handshake() }()
			}
		}
		// An address shares the usage counter of the burst with a probability of 1 in 4,096, so the first of two counts.
		start, results := time.Now(), make(chan error, 2)
		for _, host := range []byte{1, 3} {
			connection := dialTLSFrom(listener, host)
			defer connection.NetConn().Close()
			go func() { results <- connection.Handshake() }()
		}
		testutil.RequireNoError(t, <-results)
		if delay := time.Since(start); delay > time.Second {
			t.Errorf("the handshake took %s, expected at most 1s", delay)
		}
		time.Sleep(time.Minute) // The paced handshakes end before the bubble does.
	})
}

func TestIdleConnectionIsClosed(t *testing.T) {
	ledger := rpctest.NewChain(t, "test")
	testutil.RunInBubble(t, func(t *testing.T) {
		handler, err := rpc.NewHandler(rpc.Config{Backend: ledger, Network: ledger.Network})
		testutil.RequireNoError(t, err)
		server, listener := handler.NewServer(handler, nil), make(testutil.PipeListener)
		defer server.Close()
		go func() { _ = server.Serve(listener) }()
		connection := dialTLSFrom(listener, 1).NetConn()
		time.Sleep(time.Minute)
		start := time.Now()
		_, err = io.WriteString(connection, "GET / HTTP/1.1\r\nHost: node\r\n\r\n")
		testutil.RequireNoError(t, err)
		if response, _ := io.ReadAll(connection); len(response) == 0 || time.Since(start) != 2*time.Minute {
			t.Errorf("the connection closed %s after the response %q, expected 2m", time.Since(start), response)
		}
	})
}
