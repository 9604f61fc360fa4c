package rpc

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"hash/maphash"
	"log/slog"
	"net/http"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/time/rate"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/rpc/api"
	"github.com/bulrush-network/bulrush/internal/rpc/quota"
	"github.com/bulrush-network/bulrush/proto/bulrush/v1/bulrushv1connect"
)

const (
	// PathPrefix starts the path of every method.
	PathPrefix = "/" + bulrushv1connect.BulrushServiceName + "/"
	// MaxRequestBytes limits one request message. api.MaxSubmitCount transfers fit as indented JSON.
	MaxRequestBytes = 3 << 20

	// maxBufferedBytes limits the request bytes that all calls together have received and not yet released.
	maxBufferedBytes = 16 << 20
	// maxResponseBytes limits the responses and results that wait for clients to read them.
	maxResponseBytes = 24 << 20
	// rateBucketCount is the number of rate limiters of a class. Client addresses share them by a keyed hash.
	rateBucketCount = 1024

	// A refusal costs CPU time too. Beyond this rate it is delayed, and beyond that delay the connection is closed.
	refusalsPerSecond = 1000
	refusalBurst      = 4096
	maxRefusalDelay   = time.Second
	// maxUnleasedHandlers limits the handlers beyond those of the open and the closing calls:
	// delayed refusals, and handlers that wait for a mutex or have outlived their connection.
	maxUnleasedHandlers = 2048
)

// Config configures a Handler.
type Config struct {
	Backend api.Backend
	// Network is the genesis. Backend has the later epochs.
	Network *chain.Network
	Limits  Limits
	// Scheduler limits the CPU time of all calls. If it is nil, they have no such limit.
	Scheduler *quota.Scheduler
	// Pages, if set, serves the paths that are no method, within the same limits.
	Pages http.Handler
	// IsReady, if set, is the result of the gRPC health service.
	IsReady func(context.Context) bool
	// Faucet is nil on a node without one.
	Faucet *FaucetConfig
	// ReadRecords is nil unless the node is an archive.
	ReadRecords RecordReader
	// Logger may be nil.
	Logger *slog.Logger
}

// Handler serves every path of the API listener.
type Handler struct {
	limits       Limits
	logger       *slog.Logger
	routes       http.Handler
	errorWriter  *connect.ErrorWriter
	counters     counters
	handlerCount atomic.Int64
	lifetime     context.Context
	endLifetime  context.CancelFunc

	scheduler                                       *quota.Scheduler
	connections, calls, requestBytes, responseBytes *quota.Pool
	closingCalls                                    *quota.Pool
	rateSeed                                        maphash.Seed
	rateBuckets                                     [quota.ClassCount][rateBucketCount]*rate.Limiter
	refusalLimiter                                  *rate.Limiter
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
		scheduler: config.Scheduler, refusalLimiter: rate.NewLimiter(refusalsPerSecond, refusalBurst),
		requestBytes: quota.NewPool(maxBufferedBytes), responseBytes: quota.NewPool(maxResponseBytes),
	}
	limits := &handler.limits
	handler.connections, handler.calls = quota.NewPool(int64(limits.MaxConnections)), quota.NewPool(int64(limits.MaxCalls))
	handler.closingCalls = quota.NewPool(int64(limits.MaxCalls))
	for class := quota.ClassBulk; class < quota.ClassCount; class++ {
		for index := range rateBucketCount {
			handler.rateBuckets[class][index] = rate.NewLimiter(rate.Limit(limits.RequestsPerSecond), limits.RequestsPerSecond)
		}
	}
	methods := &service{backend: config.Backend, network: config.Network, counters: &handler.counters}
	methods.readRecords = config.ReadRecords
	if config.Faucet != nil {
		var err error
		if methods.faucet, err = newFaucet(*config.Faucet); err != nil {
			return nil, err
		}
	}
	handler.routes = newRoutes(methods, &config)
	handler.lifetime, handler.endLifetime = context.WithCancel(context.Background())
	return handler, nil
}

// Close ends the open calls and refuses new ones.
func (h *Handler) Close() { h.endLifetime() }

// ServeHTTP applies the limits and runs one call.
func (h *Handler) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	h.counters.calls.Add(1)
	defer h.handlerCount.Add(-1)
	if h.handlerCount.Add(1) > int64(2*h.limits.MaxCalls+maxUnleasedHandlers) {
		h.counters.refusedCalls.Add(1)
		quota.GetConnection(request.Context()).Close()
		panic(http.ErrAbortHandler)
	}
	setIntermediaryHeaders(writer.Header(), request)
	target := classifyPath(request.URL.Path)
	current := h.newCall(writer, request, target.class)
	defer current.finishCall()
	defer context.AfterFunc(h.lifetime, func() { current.cancel(newShutdownError()) })()

	if err := h.admitCall(current, target, request.ContentLength); err != nil {
		h.refuseCall(current, request, err)
		return
	}
	request = request.WithContext(current.ctx)
	request.Body = &current.body
	h.routes.ServeHTTP(current, request)
}

// admitCall begins the first step of the call, unless it returns an error.
func (h *Handler) admitCall(current *call, target route, contentLength int64) error {
	switch {
	case h.lifetime.Err() != nil:
		return newShutdownError()
	case !h.getRateLimiter(current).Allow():
		return newExhaustedError("this address exceeds the limit of %d %s requests per second",
			h.limits.RequestsPerSecond, target.class)
	}
	current.connection.RenewReadAllowance()
	switch {
	case !current.callLease.TryResize(1):
		return newExhaustedError("the node has reached its limit of %d open calls", h.limits.MaxCalls)
	case target.hasRequestStream:
		return current.beginFirstStep()
	}
	return current.receiveBody(contentLength)
}

func (h *Handler) refuseCall(current *call, request *http.Request, cause error) {
	h.counters.refusedCalls.Add(1)
	current.releaseRequest()
	current.callLease.Release()
	// The delay also applies to a call that its client has canceled.
	ctx, cancel := context.WithTimeout(context.Background(), maxRefusalDelay)
	defer cancel()
	if h.refusalLimiter.Wait(ctx) != nil {
		current.connection.Close()
	}
	current.acquireClosingLease()
	if request.ProtoMajor == 1 && !current.body.isComplete {
		// Otherwise net/http would wait for the rest of the body before it sends the response.
		current.Header().Set("Connection", "close")
	}
	_ = h.errorWriter.Write(current, request, cause) // The client may have disconnected.
}

func (h *Handler) getRateLimiter(current *call) *rate.Limiter {
	return h.rateBuckets[current.class][maphash.Comparable(h.rateSeed, current.client)%rateBucketCount]
}

func newShutdownError() error {
	return connect.NewError(connect.CodeUnavailable, errors.New("the node is shutting down; resending a transfer is safe"))
}

func newExhaustedError(format string, arguments ...any) error {
	return connect.NewError(connect.CodeResourceExhausted, fmt.Errorf(format, arguments...))
}
