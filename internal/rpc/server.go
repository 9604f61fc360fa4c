// Package rpc serves an api.Backend as gRPC, gRPC-Web and Connect (plain JSON
// over POST) on one port.
package rpc

import (
	"context"
	"crypto/tls"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"sync/atomic"
	"time"
)

const (
	maxHeaderBytes       = 16 << 10
	maxStreamsPerConn    = 256
	receiveBufferBytes   = 256 << 10
	headerTimeout        = 10 * time.Second
	idleTimeout          = 2 * time.Minute
	pingAfterIdle        = time.Minute
	stalledSocketTimeout = 15 * time.Second
)

type connectionIDKey struct{}

// NewServer returns a server for routes, which must lead PathPrefix to h. It
// speaks HTTP/1.1 and HTTP/2, with TLS if tlsConfig is set (start it with
// ServeTLS) and without otherwise. Its Shutdown ends the open calls of h.
func (h *Handler) NewServer(routes http.Handler, tlsConfig *tls.Config) *http.Server {
	protocols := new(http.Protocols)
	protocols.SetHTTP1(true)
	protocols.SetHTTP2(true)
	protocols.SetUnencryptedHTTP2(true)
	var lastConnectionID atomic.Uint64
	server := &http.Server{
		Handler: routes, TLSConfig: tlsConfig, Protocols: protocols,
		MaxHeaderBytes: maxHeaderBytes, ReadHeaderTimeout: headerTimeout, IdleTimeout: idleTimeout,
		// A client can cause these messages at will, so they are not warnings.
		ErrorLog: slog.NewLogLogger(h.logger.Handler(), slog.LevelDebug),
		HTTP2: &http.HTTP2Config{
			MaxConcurrentStreams: maxStreamsPerConn, MaxReadFrameSize: 16 << 10,
			MaxReceiveBufferPerConnection: receiveBufferBytes, MaxReceiveBufferPerStream: receiveBufferBytes,
			SendPingTimeout: pingAfterIdle, WriteByteTimeout: stalledSocketTimeout,
		},
		ConnContext: func(ctx context.Context, _ net.Conn) context.Context {
			return context.WithValue(ctx, connectionIDKey{}, lastConnectionID.Add(1))
		},
		ConnState: h.countConnection,
	}
	server.RegisterOnShutdown(h.Close)
	return server
}

func (h *Handler) countConnection(connection net.Conn, state http.ConnState) {
	switch state {
	case http.StateNew:
		if h.counters.openConnections.Add(1) > int64(h.limits.MaxConnections) {
			h.counters.refusedConnections.Add(1)
			_ = connection.Close()
		}
	case http.StateClosed, http.StateHijacked:
		h.counters.openConnections.Add(-1)
	}
}

func getConnectionID(ctx context.Context) uint64 {
	id, _ := ctx.Value(connectionIDKey{}).(uint64)
	return id
}

// Limits bound what clients can make a node spend. A zero field selects its default.
type Limits struct {
	// MaxConnections limits the open connections; further ones are closed at once.
	MaxConnections int
	// MaxCalls limits the open calls, streams included.
	MaxCalls int
	// RequestsPerSecond limits each client address. A call, a message of a
	// submission stream, a block and every 64 entries of a block count as one request each.
	RequestsPerSecond int
	// IOTimeout limits the time to receive one request message and the time that one write may block.
	IOTimeout time.Duration
}

// GetDefaultLimits returns the limits that zero fields select.
func GetDefaultLimits() Limits {
	return Limits{MaxConnections: 512, MaxCalls: 1024, RequestsPerSecond: 5000, IOTimeout: 10 * time.Second}
}

func (l Limits) validateLimits() error {
	if l.MaxConnections < 0 || l.MaxCalls < 0 || l.RequestsPerSecond < 0 || l.IOTimeout < 0 {
		return fmt.Errorf("API limits %+v have a negative value", l)
	}
	return nil
}

// Stats are the counters and gauges of a Handler.
type Stats struct {
	OpenConnections    int64
	OpenCalls          int64
	BufferedBytes      int64
	QueuedResults      int64
	Calls              uint64
	RefusedConnections uint64
	RefusedCalls       uint64
	SlowClientsDropped uint64
	FaucetGrants       uint64
}

type counters struct {
	openConnections, openCalls, bufferedBytes, queuedResults                  atomic.Int64
	calls, refusedConnections, refusedCalls, slowClientsDropped, faucetGrants atomic.Uint64
}

// GetStats returns the current values.
func (h *Handler) GetStats() Stats {
	c := &h.counters
	return Stats{
		OpenConnections: c.openConnections.Load(), OpenCalls: c.openCalls.Load(), BufferedBytes: c.bufferedBytes.Load(), QueuedResults: c.queuedResults.Load(),
		Calls: c.calls.Load(), RefusedConnections: c.refusedConnections.Load(), RefusedCalls: c.refusedCalls.Load(),
		SlowClientsDropped: c.slowClientsDropped.Load(), FaucetGrants: c.faucetGrants.Load(),
	}
}
