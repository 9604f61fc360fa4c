package node

import (
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"net/http/pprof"
	"time"

	"github.com/bulrush-network/bulrush/internal/crypto/keys"
	"github.com/bulrush-network/bulrush/internal/peer/mesh"
	"github.com/bulrush-network/bulrush/internal/replica"
	"github.com/bulrush-network/bulrush/internal/rpc"
	"github.com/bulrush-network/bulrush/internal/rpc/statuspage"
)

const (
	shutdownTimeout = 3 * time.Second
	metricsTimeout  = 10 * time.Second
	// maxLoopSilence is how long the loop may be unresponsive before /healthz fails.
	maxLoopSilence = 30 * time.Second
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
	// The server's own messages, such as failed TLS handshakes, are caused by clients.
	server.ErrorLog = slog.NewLogLogger(n.logger.Handler(), slog.LevelDebug)
	n.services = append(n.services, func(context.Context) error {
		n.logger.Info("serving "+name, "address", listener.Addr(), "tls", server.TLSConfig != nil)
		var err error
		if server.TLSConfig != nil {
			err = server.ServeTLS(listener, "", "")
		} else {
			err = server.Serve(listener)
		}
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
	})
}

func (n *node) newAPIServer() (*http.Server, error) {
	settings := &n.home.Config.API
	var err error
	if n.genesisJSON, err = json.MarshalIndent(n.home.Genesis, "", "  "); err != nil {
		return nil, err
	}
	handlerConfig := rpc.Config{
		Backend: n.hooks.WrapBackend.wrapComponent(backend{n.payments, n}), Network: n.home.Network, Logger: n.logger,
		Limits:     rpc.Limits{MaxConnections: settings.MaxConnections, RequestsPerSecond: settings.RequestsPerSecond},
		FindLeader: n.events.leader.Load, ReadRecords: n.getRecordReader(),
	}
	if index, found := n.home.Network.Validators.FindIndex(n.home.Key.GetPublicKey()); found {
		handlerConfig.ValidatorIndex = &index
	}
	if settings.FaucetKeyFile != "" {
		key, err := keys.Load(n.home.GetPath(settings.FaucetKeyFile))
		if err != nil {
			return nil, fmt.Errorf("api.faucet_key_file: %w", err)
		}
		handlerConfig.Faucet = &rpc.FaucetConfig{Key: key, Amount: uint64(settings.FaucetAmount), GrantsPerHour: settings.FaucetGrantsPerHour}
	}
	var tlsConfig *tls.Config
	if settings.TLSKeyFile != "" {
		certificate, err := tls.LoadX509KeyPair(n.home.GetPath(settings.TLSCertificateFile), n.home.GetPath(settings.TLSKeyFile))
		if err != nil {
			return nil, fmt.Errorf("api.tls_certificate_file and api.tls_key_file: %w", err)
		}
		tlsConfig = &tls.Config{Certificates: []tls.Certificate{certificate}, MinVersion: tls.VersionTLS12}
	}
	if n.rpcHandler, err = rpc.NewHandler(handlerConfig); err != nil {
		return nil, fmt.Errorf("api: %w", err)
	}
	routes := n.newHealthRoutes()
	routes.Handle(rpc.PathPrefix, n.rpcHandler)
	statuspage.AddRoutes(routes, statuspage.Config{Backend: handlerConfig.Backend, Genesis: n.home.Genesis, Inspect: n.inspectDAG})
	return n.rpcHandler.NewServer(routes, tlsConfig), nil
}

func (n *node) newMetricsServer() *http.Server {
	routes := n.newHealthRoutes()
	routes.Handle("GET /metrics", n.newSummaryHandler())
	routes.Handle("GET /metrics/peers", newMetricsHandler(collectorFunc(n.collectPeers)))
	for path, handler := range map[string]http.HandlerFunc{"": pprof.Index, "profile": pprof.Profile, "symbol": pprof.Symbol, "trace": pprof.Trace} {
		routes.Handle("/debug/pprof/"+path, requireLocalClient(handler))
	}
	return &http.Server{Handler: routes, ReadHeaderTimeout: metricsTimeout, IdleTimeout: 10 * metricsTimeout}
}

// newHealthRoutes serves /healthz, which fails only if a restart could help,
// and /readyz, which succeeds while the node accepts transfers.
func (n *node) newHealthRoutes() *http.ServeMux {
	routes := http.NewServeMux()
	routes.HandleFunc("GET /healthz", func(writer http.ResponseWriter, _ *http.Request) {
		if silence := n.getSnapshot().getLoopSilence(); silence > maxLoopSilence {
			writeHealth(writer, false, fmt.Sprintf("the consensus loop has not responded for %s", silence.Round(time.Second)))
			return
		}
		writeHealth(writer, true, "ok")
	})
	routes.HandleFunc("GET /readyz", func(writer http.ResponseWriter, _ *http.Request) {
		status := n.GetStatus()
		if state := replica.State(status.State); state != replica.StateVoting && state != replica.StateObserving {
			writeHealth(writer, false, status.State+": "+status.Reason)
			return
		}
		writeHealth(writer, true, status.State)
	})
	routes.HandleFunc("GET /readyz/voting", n.serveVotingProbe)
	return routes
}

func writeHealth(writer http.ResponseWriter, isHealthy bool, text string) {
	statusCode := http.StatusServiceUnavailable
	if isHealthy {
		statusCode = http.StatusOK
	}
	// http.Error marks the body as plain text, with any status code.
	http.Error(writer, text, statusCode)
}

func requireLocalClient(handler http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		host, _, _ := net.SplitHostPort(request.RemoteAddr)
		if !net.ParseIP(host).IsLoopback() {
			http.Error(writer, "profiles are served to loopback clients only", http.StatusForbidden)
			return
		}
		handler.ServeHTTP(writer, request)
	})
}
