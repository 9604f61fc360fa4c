// Package rpc serves an api.Backend as gRPC, gRPC-Web and Connect (plain JSON
// over POST) on one port.
package rpc

import (
	"crypto/tls"
	"fmt"
	"log/slog"
	"net/http"
	"runtime"
	"sync/atomic"
	"time"

	"github.com/bulrush-network/bulrush/internal/rpc/quota"
)

const (
	maxHeaderBytes       = 16 << 10
	receiveBufferBytes   = 256 << 10
	idleTimeout          = 2 * time.Minute
	pingAfterIdle        = time.Minute
	stalledSocketTimeout = 15 * time.Second
	// handshakesPerSecond is the rate of TLS handshakes per processor. It takes about a tenth of it.
	handshakesPerSecond = 100
)

// NewServer returns a server for routes, which must lead to h. It
// speaks HTTP/1.1 and HTTP/2, and must serve a quota.Listener with the server's
// TLSConfig, which may be nil. Its Shutdown ends the open calls of h.
func (h *Handler) NewServer(routes http.Handler, tlsConfig *tls.Config) *http.Server {
	protocols := new(http.Protocols)
	protocols.SetHTTP1(true)
	protocols.SetHTTP2(true)
	protocols.SetUnencryptedHTTP2(true)
	server := &http.Server{
		Handler: routes, TLSConfig: tlsConfig, Protocols: protocols,
		MaxHeaderBytes: maxHeaderBytes, ReadHeaderTimeout: idleTimeout, IdleTimeout: idleTimeout,
		// A client can cause these messages at will, so they are not warnings.
		ErrorLog: slog.NewLogLogger(h.logger.Handler(), slog.LevelDebug),
		HTTP2: &http.HTTP2Config{
			MaxConcurrentStreams: quota.MaxStreamsPerConnection, MaxReadFrameSize: 16 << 10,
			MaxReceiveBufferPerConnection: receiveBufferBytes, MaxReceiveBufferPerStream: receiveBufferBytes,
			SendPingTimeout: pingAfterIdle, WriteByteTimeout: stalledSocketTimeout,
		},
	}
	if tlsConfig != nil {
		tlsConfig.NextProtos = []string{"h2", "http/1.1"}
		quota.LimitHandshakes(tlsConfig, handshakesPerSecond*runtime.GOMAXPROCS(0))
	}
	quota.LimitConnections(server, h.connections, h.scheduler)
	server.RegisterOnShutdown(h.Close)
	return server
}

// Limits bound what clients can make a node spend. A zero field selects its default.
type Limits struct {
	// MaxConnections limits the open connections.
	MaxConnections int
	// MaxCalls limits the open calls, streams included.
	MaxCalls int
	// RequestsPerSecond limits the calls and stream messages of each client address in each quota.Class.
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
	Connections, OpenCalls, RequestBytes, ResponseBytes quota.PoolStats

	QueuedResults      int64
	Calls              uint64
	RefusedConnections uint64
	RefusedCalls       uint64
	SlowClientsDropped uint64
	FaucetGrants       uint64
}

type counters struct {
	queuedResults                                         atomic.Int64
	calls, refusedCalls, slowClientsDropped, faucetGrants atomic.Uint64
}

// GetStats returns the current values.
func (h *Handler) GetStats() Stats {
	c, connections := &h.counters, h.connections.GetStats()
	return Stats{
		Connections: connections, OpenCalls: h.calls.GetStats(),
		RequestBytes: h.requestBytes.GetStats(), ResponseBytes: h.responseBytes.GetStats(),
		QueuedResults: c.queuedResults.Load(), Calls: c.calls.Load(),
		RefusedConnections: connections.RefusedCount, RefusedCalls: c.refusedCalls.Load(),
		SlowClientsDropped: c.slowClientsDropped.Load(), FaucetGrants: c.faucetGrants.Load(),
	}
}

// GetScheduler returns Config.Scheduler.
func (h *Handler) GetScheduler() *quota.Scheduler { return h.scheduler }
