package node

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"net/http/pprof"
	"time"

	"github.com/bulrush-network/bulrush/internal/peer/mesh"
	"github.com/bulrush-network/bulrush/internal/peer/rawsocket"
	"github.com/bulrush-network/bulrush/internal/rpc"
	"github.com/bulrush-network/bulrush/internal/rpc/quota"
	"github.com/bulrush-network/bulrush/internal/rpc/statuspage"
)

const (
	shutdownTimeout = 3 * time.Second
	metricsTimeout  = 10 * time.Second
	// metricsCPUPercent is the budget of the metrics listener, whose requests can use 40% of it.
	metricsCPUPercent     = 25
	maxMetricsHeaderBytes = 16 << 10
)

// openHTTPListeners returns a nil metrics listener if metrics are disabled.
func (n *node) openHTTPListeners() (apiListener, metricsListener net.Listener, err error) {
	if apiListener, err = net.Listen("tcp", n.home.Config.API.ListenAddress); err != nil {
		return nil, nil, fmt.Errorf("api.listen_address: %w", err)
	}
	n.closeListenerAtExit(apiListener)
	if n.home.Config.API.TLSKeyFile == "" && !mesh.IsLocalAddress(apiListener.Addr().String()) {
		n.logger.Warn("the API listens beyond loopback without TLS", "address", apiListener.Addr())
	}
	if address := n.home.Config.Metrics.ListenAddress; address != "" {
		if metricsListener, err = net.Listen("tcp", address); err != nil {
			return nil, nil, fmt.Errorf("metrics.listen_address: %w", err)
		}
		n.closeListenerAtExit(metricsListener)
	}
	return apiListener, metricsListener, nil
}

func (n *node) addHTTPService(name string, server *http.Server, listener net.Listener) {
	n.services = append(n.services, n.buildHTTPServices(name, server, listener)...)
}

func (n *node) buildHTTPServices(name string, server *http.Server, listener net.Listener) []func(context.Context) error {
	listener = quota.Listener{Listener: rawsocket.Listener{Listener: retryingListener{listener, n.logger}}, TLSConfig: server.TLSConfig}
	// The server's own messages, such as failed TLS handshakes, are caused by clients.
	server.ErrorLog = slog.NewLogLogger(n.logger.Handler(), slog.LevelDebug)
	return []func(context.Context) error{func(context.Context) error {
		n.logger.Info("serving "+name, "address", listener.Addr(), "tls", server.TLSConfig != nil)
		err := server.Serve(listener)
		if errors.Is(err, http.ErrServerClosed) {
			return nil
		}
		return fmt.Errorf("serve %s: %w", name, err)
	}, func(ctx context.Context) error {
		<-ctx.Done()
		shutdownContext, cancel := context.WithTimeout(context.Background(), shutdownTimeout)
		defer cancel()
		if server.Shutdown(shutdownContext) != nil {
			_ = server.Close() // Only the connections that did not finish in time are left.
		}
		return nil
	}}
}

func (n *node) newAPIServer() (*http.Server, error) {
	settings := &n.home.Config.API
	var err error
	if n.genesisJSON, err = json.MarshalIndent(n.home.Genesis, "", "  "); err != nil {
		return nil, err
	}
	maxConnections, connectionsErr := reserveDescriptors(n.home, n.logger)
	faucet, faucetErr := loadFaucet(n.home)
	tlsConfig, tlsErr := loadTLSConfig(n.home, n.logger)
	if err := errors.Join(connectionsErr, faucetErr, tlsErr); err != nil {
		return nil, err
	}
	pages := n.newHealthRoutes()
	handlerConfig := rpc.Config{
		Backend: n.hooks.WrapBackend.wrapComponent(backend{guardedBackend{n.payments, n.events.updateStaleness}, n}), Network: n.home.Network, Logger: n.logger,
		Limits:      rpc.Limits{MaxConnections: maxConnections, RequestsPerSecond: settings.RequestsPerSecond},
		ReadRecords: n.getRecordReader(), Faucet: faucet,
		Scheduler: n.newAPIScheduler(), Pages: pages, IsReady: n.isReady,
	}
	if n.rpcHandler, err = rpc.NewHandler(handlerConfig); err != nil {
		return nil, fmt.Errorf("api: %w", err)
	}
	statuspage.AddRoutes(pages, statuspage.Config{Backend: handlerConfig.Backend, Genesis: n.home.Genesis, Inspect: n.inspectNode})
	return n.rpcHandler.NewServer(n.rpcHandler, tlsConfig), nil
}

func (n *node) newMetricsServer(wrapRoutes func(http.Handler) http.Handler) *http.Server {
	routes := n.newHealthRoutes()
	routes.Handle("GET /metrics", n.newSummaryHandler())
	routes.Handle("GET /metrics/peers", newMetricsHandler(collectorFunc(n.collectPeers)))
	for path, handler := range map[string]http.HandlerFunc{"": pprof.Index, "profile": pprof.Profile, "symbol": pprof.Symbol, "trace": pprof.Trace} {
		routes.Handle("/debug/pprof/"+path, requireLocalClient(handler))
	}
	routes.Handle("GET /debug/timeline", requireLocalClient(http.HandlerFunc(n.profiler.serveTimeline)))
	scheduler := quota.NewScheduler(metricsCPUPercent, 1)
	server := &http.Server{
		Handler: limitMonitoring(wrapRoutes(routes), scheduler), MaxHeaderBytes: maxMetricsHeaderBytes,
		ReadTimeout: metricsTimeout, WriteTimeout: metricsTimeout, IdleTimeout: 10 * metricsTimeout,
	}
	quota.LimitConnections(server, quota.NewPool(maxMetricsConnections), scheduler)
	return server
}

// limitMonitoring gives routes a budget of their own, so that no client of the API can delay monitoring.
func limitMonitoring(routes http.Handler, scheduler *quota.Scheduler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		ctx, class := request.Context(), rpc.GetPathClass(request.URL.Path)
		connection := quota.GetConnection(ctx)
		connection.NoteRequest(request.ProtoMajor == 2)
		connection.AddCalls(class, 1)
		defer connection.AddCalls(class, -1)
		task := scheduler.NewTask(ctx, quota.ParseClient(request.RemoteAddr), class)
		defer task.EndStep()
		if task.BeginStep() == nil {
			task.ChargeTime(rpc.CallCost)
			routes.ServeHTTP(stepWriter{writer, task}, request.WithContext(quota.WithTask(ctx, task)))
		}
	})
}

// stepWriter ends the step of task before a write can block.
type stepWriter struct {
	http.ResponseWriter
	task *quota.Task
}

func (w stepWriter) Write(data []byte) (int, error) {
	w.task.EndStep()
	return w.ResponseWriter.Write(data)
}

// Unwrap lets a profile extend the write deadline.
func (w stepWriter) Unwrap() http.ResponseWriter { return w.ResponseWriter }

func requireLocalClient(handler http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		host, _, _ := net.SplitHostPort(request.RemoteAddr)
		if !net.ParseIP(host).IsLoopback() {
			http.Error(writer, "profiles are served to loopback clients only", http.StatusForbidden)
			return
		}
		// A profile lasts for seconds.
		quota.GetTask(request.Context()).EndStep()
		handler.ServeHTTP(writer, request)
	})
}
