// Package statuspage serves a node's read-only HTML pages. They are rendered on
// the server and use no script and no outside asset.
package statuspage

import (
	"bytes"
	"context"
	"embed"
	"errors"
	"html/template"
	"net/http"
	"strings"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/chain/genesis"
	"github.com/bulrush-network/bulrush/internal/consensus"
	"github.com/bulrush-network/bulrush/internal/rpc/api"
)

const (
	// RoundCount is the number of recent rounds in the DAG picture.
	RoundCount = 10

	// maxOverviewAge limits how often the overview is rendered, whatever the number of clients.
	maxOverviewAge   = time.Second
	refreshSeconds   = "2"
	lookupsPerSecond = 20
	backendTimeout   = 5 * time.Second
	writeTimeout     = 10 * time.Second

	contentSecurityPolicy = "default-src 'none'; style-src 'unsafe-inline'; img-src data:; form-action 'self'; frame-ancestors 'none'"
)

//go:embed *.tmpl
var templateFiles embed.FS

var templates = template.Must(template.ParseFS(templateFiles, "*.tmpl"))

// Config holds the sources of the pages.
type Config struct {
	Backend api.Backend
	Genesis *genesis.Document
	// Inspect returns a view of each validator and the units of the last RoundCount rounds.
	Inspect func() ([]consensus.ValidatorView, []consensus.UnitView)
}

type handler struct {
	Config
	lookupLimiter *rate.Limiter

	mutex        sync.Mutex
	overviewHTML []byte
	overviewTime time.Time
}

// AddRoutes serves the overview at / and the transfer lookup at /transfer.
func AddRoutes(routes *http.ServeMux, config Config) {
	h := &handler{Config: config, lookupLimiter: rate.NewLimiter(lookupsPerSecond, lookupsPerSecond)}
	routes.HandleFunc("GET /{$}", h.serveOverview)
	routes.HandleFunc("GET /transfer", h.serveLookup)
}

func (h *handler) serveOverview(writer http.ResponseWriter, request *http.Request) {
	if !request.URL.Query().Has("paused") {
		writer.Header().Set("Refresh", refreshSeconds)
	}
	page, err := h.getOverviewHTML()
	writePage(writer, http.StatusOK, page, err)
}

func (h *handler) getOverviewHTML() ([]byte, error) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if time.Since(h.overviewTime) >= maxOverviewAge {
		// The result is shared, so it must not depend on one request's context.
		ctx, cancel := context.WithTimeout(context.Background(), backendTimeout)
		defer cancel()
		page, err := renderPage("overview.html.tmpl", h.buildOverview(ctx))
		if err != nil {
			return nil, err
		}
		h.overviewHTML, h.overviewTime = page, time.Now()
	}
	return h.overviewHTML, nil
}

// lookupPage has a Result or a Problem if Query is not empty.
type lookupPage struct {
	ChainName, Query, Problem string
	Result                    *api.Result
}

func (h *handler) serveLookup(writer http.ResponseWriter, request *http.Request) {
	page, statusCode := lookupPage{ChainName: h.Genesis.ChainName, Query: strings.TrimSpace(request.URL.Query().Get("id"))}, http.StatusOK
	if page.Query != "" {
		var err error
		if page.Result, statusCode, err = h.lookUpTransfer(request.Context(), page.Query); err != nil {
			page.Problem = err.Error()
		}
	}
	rendered, err := renderPage("lookup.html.tmpl", page)
	writePage(writer, statusCode, rendered, err)
}

func (h *handler) lookUpTransfer(ctx context.Context, query string) (_ *api.Result, statusCode int, _ error) {
	var id chain.Hash
	if err := id.UnmarshalText([]byte(query)); err != nil {
		return nil, http.StatusBadRequest, err
	}
	if !h.lookupLimiter.Allow() {
		return nil, http.StatusTooManyRequests, errors.New("too many lookups; try again in a second")
	}
	ctx, cancel := context.WithTimeout(ctx, backendTimeout)
	defer cancel()
	result, err := h.Backend.LookupTransfer(ctx, id, h.Backend.GetStatus().Threshold, false)
	if errors.Is(err, api.ErrNotFound) {
		return nil, http.StatusNotFound, errors.New("not found in this node's pool or retained blocks; an archive node finds every finalized transfer")
	} else if err != nil {
		return nil, http.StatusServiceUnavailable, err
	}
	return &result, http.StatusOK, nil
}

func renderPage(name string, data any) ([]byte, error) {
	var page bytes.Buffer
	err := templates.ExecuteTemplate(&page, name, data)
	return page.Bytes(), err
}

func writePage(writer http.ResponseWriter, statusCode int, page []byte, renderError error) {
	// The API server has no write timeout, because it serves streams.
	_ = http.NewResponseController(writer).SetWriteDeadline(time.Now().Add(writeTimeout))
	if renderError != nil {
		http.Error(writer, renderError.Error(), http.StatusInternalServerError)
		return
	}
	header := writer.Header()
	header.Set("Content-Type", "text/html; charset=utf-8")
	header.Set("Content-Security-Policy", contentSecurityPolicy)
	header.Set("Cache-Control", "no-store")
	writer.WriteHeader(statusCode)
	_, _ = writer.Write(page)
}
