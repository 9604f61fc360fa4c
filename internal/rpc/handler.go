package rpc

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"hash/maphash"
	"log/slog"
	"net/http"
	"net/netip"

	"connectrpc.com/connect"
	"golang.org/x/time/rate"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/rpc/api"
	"github.com/bulrush-network/bulrush/proto/bulrush/v1/bulrushv1connect"
)

const (
	// PathPrefix starts the path of every method.
	PathPrefix = "/" + bulrushv1connect.BulrushServiceName + "/"
	// MaxRequestBytes limits one request message. api.MaxSubmitCount transfers fit as indented JSON.
	MaxRequestBytes = 2 << 20

	// maxBufferedBytes limits the request bytes that all calls together have received and not yet released.
	maxBufferedBytes = 16 << 20
	// rateBucketCount is the number of rate limiters. Client addresses share them by a keyed hash.
	rateBucketCount = 1024
	// maxConcurrentReads limits the queries that read from disk or hold a decoded block at one time.
	maxConcurrentReads = 4
)

// Config configures a Handler.
type Config struct {
	Backend api.Backend
	Network *chain.Network
	Limits  Limits
	// Faucet is nil on a node without one.
	Faucet *FaucetConfig
	// ValidatorIndex is nil on an observer.
	ValidatorIndex *chain.ValidatorIndex
	// FindLeader, if set, returns the leader that followed the last final block, or nil. It must not block.
	FindLeader func() *chain.ValidatorIndex
	// ReadRecords is nil unless the node is an archive.
	ReadRecords RecordReader
	// Logger may be nil.
	Logger *slog.Logger
}

// Handler serves the methods under PathPrefix.
type Handler struct {
	limits      Limits
	logger      *slog.Logger
	routes      http.Handler
	errorWriter *connect.ErrorWriter
	rateSeed    maphash.Seed
	rateBuckets [rateBucketCount]*rate.Limiter
	counters    counters
	lifetime    context.Context
	endLifetime context.CancelFunc
}

// NewHandler returns a handler for config.Backend.
func NewHandler(config Config) (*Handler, error) {
	if err := config.Limits.validateLimits(); err != nil {
		return nil, err
	}
	defaults := GetDefaultLimits()
	handler := &Handler{
		limits: Limits{
			MaxConnections: cmp.Or(config.Limits.MaxConnections, defaults.MaxConnections), MaxCalls: cmp.Or(config.Limits.MaxCalls, defaults.MaxCalls),
			RequestsPerSecond: cmp.Or(config.Limits.RequestsPerSecond, defaults.RequestsPerSecond), IOTimeout: cmp.Or(config.Limits.IOTimeout, defaults.IOTimeout),
		},
		logger: cmp.Or(config.Logger, slog.New(slog.DiscardHandler)), errorWriter: connect.NewErrorWriter(), rateSeed: maphash.MakeSeed(),
	}
	for index := range handler.rateBuckets {
		handler.rateBuckets[index] = rate.NewLimiter(rate.Limit(handler.limits.RequestsPerSecond), handler.limits.RequestsPerSecond)
	}
	methods := &service{backend: config.Backend, network: config.Network, counters: &handler.counters, readSlots: make(chan struct{}, maxConcurrentReads)}
	methods.validatorIndex, methods.findLeader = config.ValidatorIndex, config.FindLeader
	methods.readRecords = config.ReadRecords
	if config.Faucet != nil {
		var err error
		if methods.faucet, err = newFaucet(*config.Faucet, config.Network); err != nil {
			return nil, err
		}
	}
	_, handler.routes = bulrushv1connect.NewBulrushServiceHandler(methods,
		connect.WithReadMaxBytes(MaxRequestBytes), connect.WithCodec(binaryCodec{}),
		connect.WithCodec(jsonCodec{name: "json"}), connect.WithCodec(jsonCodec{name: "json; charset=utf-8"}),
		// Hashes and signatures do not compress, and compression would cost the node's CPU.
		connect.WithCompression("gzip", nil, nil))
	handler.lifetime, handler.endLifetime = context.WithCancel(context.Background())
	return handler, nil
}

// Close ends the open calls and refuses new ones.
func (h *Handler) Close() { h.endLifetime() }

// ServeHTTP applies the limits and runs one call.
func (h *Handler) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	h.counters.calls.Add(1)
	openCount := h.counters.openCalls.Add(1)
	defer h.counters.openCalls.Add(-1)
	ctx, cancel := context.WithCancel(request.Context())
	defer cancel()
	defer context.AfterFunc(h.lifetime, cancel)()

	current := h.newCall(writer, request)
	defer current.finishCall()
	if err := h.admitCall(current, request, openCount); err != nil {
		h.counters.refusedCalls.Add(1)
		_ = h.errorWriter.Write(current, request, err)
		return
	}
	request = request.WithContext(context.WithValue(ctx, callKey{}, current))
	request.Body = requestBody{current}
	h.routes.ServeHTTP(current, request)
}

func (h *Handler) admitCall(current *call, request *http.Request, openCount int64) error {
	switch {
	case h.lifetime.Err() != nil:
		return connect.NewError(connect.CodeUnavailable, errors.New("the node is shutting down"))
	case request.ContentLength > MaxRequestBytes && !current.isSubmitStream:
		return newExhaustedError("the request has %d bytes, expected at most %d", request.ContentLength, MaxRequestBytes)
	case openCount > int64(h.limits.MaxCalls):
		return newExhaustedError("the node has reached its limit of %d open calls", h.limits.MaxCalls)
	case !current.limiter.Allow():
		return newExhaustedError("this address exceeds the limit of %d requests per second", h.limits.RequestsPerSecond)
	}
	return nil
}

func newExhaustedError(format string, arguments ...any) error {
	return connect.NewError(connect.CodeResourceExhausted, fmt.Errorf(format, arguments...))
}

// getClientPrefix returns the IPv4 address or the IPv6 /64 network that limits apply to.
func getClientPrefix(remoteAddress string) netip.Prefix {
	parsed, _ := netip.ParseAddrPort(remoteAddress) // Clients without an IP address share the zero prefix.
	address := parsed.Addr().Unmap()
	prefix, _ := address.Prefix(min(address.BitLen(), 64))
	return prefix
}
