// Package statuspage serves a node's read-only HTML pages. They are rendered on
// the server and use no outside asset. One script refreshes the overview in place.
package statuspage

import (
	"bytes"
	"context"
	"embed"
	"errors"
	"fmt"
	"html/template"
	"net/http"
	"strings"
	"sync"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/chain/genesis"
	"github.com/bulrush-network/bulrush/internal/consensus"
	"github.com/bulrush-network/bulrush/internal/payments/transfer"
	"github.com/bulrush-network/bulrush/internal/rpc/api"
	"github.com/bulrush-network/bulrush/internal/rpc/quota"
	"github.com/bulrush-network/bulrush/types"
)

const (
	// RoundCount is the number of recent rounds in the DAG picture.
	RoundCount = 10

	// maxOverviewAge limits how often the overview is rendered, whatever the number of clients.
	maxOverviewAge = time.Second
	backendTimeout = 5 * time.Second
	// pendingRefreshSeconds is the interval at which a browser reloads the page of a transfer that is not final.
	pendingRefreshSeconds = "2"

	contentSecurityPolicy = "default-src 'none'; script-src 'self'; connect-src 'self'; " +
		"style-src 'unsafe-inline'; img-src data:; form-action 'self'; frame-ancestors 'none'"
)

//go:embed refresh.js
var refreshScript []byte

//go:embed *.tmpl
var templateFiles embed.FS

var templates = template.Must(template.New("").Funcs(template.FuncMap{"formatReference": formatReference}).ParseFS(templateFiles, "*.tmpl"))

// Config holds the sources of the pages.
type Config struct {
	Backend api.Backend
	Genesis *genesis.Document
	// Inspect may wait for the consensus loop.
	Inspect func() Inspection
}

// Inspection is the node's own state.
type Inspection struct {
	Status api.NodeStatus
	// HasFinalTime is set if the node saw its last block become final, Status.SinceLastFinal ago.
	HasFinalTime bool
	// Network is the epoch of Validators, which has an entry for each index.
	Network    *chain.Network
	Validators []consensus.ValidatorView
	Details    []api.Validator
	// Units are those of the last RoundCount rounds.
	Units []consensus.UnitView
}

type handler struct {
	Config

	// mutex guards the fields below. Its holder may wait for a step, so nobody acquires it inside one.
	mutex        sync.Mutex
	overviewHTML []byte
	overviewTime time.Time
}

// AddRoutes serves the overview at /, and the lookups at /transfer and /account.
func AddRoutes(routes *http.ServeMux, config Config) {
	h := &handler{Config: config}
	routes.HandleFunc("GET /{$}", h.serveOverview)
	routes.HandleFunc("GET /transfer", h.serveLookup)
	routes.HandleFunc("GET /account", h.serveAccount)
	routes.HandleFunc("GET /refresh.js", func(writer http.ResponseWriter, _ *http.Request) {
		writer.Header().Set("Content-Type", "text/javascript; charset=utf-8")
		_, _ = writer.Write(refreshScript)
	})
}

func (h *handler) serveOverview(writer http.ResponseWriter, request *http.Request) {
	page, err := h.getOverviewHTML(request.Context())
	writePage(writer, http.StatusOK, page, err)
}

func (h *handler) getOverviewHTML(ctx context.Context) ([]byte, error) {
	quota.GetTask(ctx).EndStep()
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if time.Since(h.overviewTime) < maxOverviewAge {
		return h.overviewHTML, nil
	}
	inspection, err := quota.RunBetweenSteps(ctx, h.Inspect)
	if err != nil {
		return nil, err
	}
	page, err := renderPage("overview.html.tmpl", h.buildOverview(ctx, &inspection))
	if err == nil {
		h.overviewHTML, h.overviewTime = page, time.Now()
	}
	return page, err
}

// lookupPage has a Result or a Problem if Query is not empty.
type lookupPage struct {
	ChainName, Query, Problem string
	// Staleness is the result of describeStaleness, unless Result is final.
	Staleness string
	Result    *api.Result
	// Transfer and its two addresses are set if Result is final.
	Transfer          *transfer.Transfer
	Sender, Recipient string
	// NodeThreshold is the threshold that the node itself requires.
	NodeThreshold chain.Percent
}

func (h *handler) serveLookup(writer http.ResponseWriter, request *http.Request) {
	page, statusCode := lookupPage{ChainName: h.Genesis.ChainName, Query: strings.TrimSpace(request.URL.Query().Get("id"))}, http.StatusOK
	if page.Query != "" {
		status, err := quota.RunBetweenSteps(request.Context(), h.Backend.GetStatus)
		if err != nil {
			writePage(writer, statusCode, nil, err)
			return
		}
		page.NodeThreshold = status.Threshold
		staleness := h.describeStaleness(request.Context(), &status)
		if statusCode, err = h.lookUpTransfer(request.Context(), &page, status.IsArchive); err != nil {
			page.Problem = describeProblem(err)
		}
		if page.Transfer == nil && (err == nil || statusCode == http.StatusNotFound) {
			page.Staleness = staleness
		} else if page.Transfer != nil {
			page.Sender, page.Recipient = types.FormatAddress(status.ChainID, page.Transfer.Sender), types.FormatAddress(status.ChainID, page.Transfer.Recipient)
		}
	}
	if page.Result != nil && (page.Result.Status != api.StatusFinal || page.Result.Threshold < page.NodeThreshold) {
		writer.Header().Set("Refresh", pendingRefreshSeconds)
	}
	rendered, err := renderPage("lookup.html.tmpl", page)
	writePage(writer, statusCode, rendered, err)
}

// lookUpTransfer sets the Result and the Transfer of page.
func (h *handler) lookUpTransfer(ctx context.Context, page *lookupPage, isArchive bool) (statusCode int, _ error) {
	var id chain.Hash
	if err := id.UnmarshalText([]byte(page.Query)); err != nil {
		return http.StatusBadRequest, errors.New("this is no transfer id: expected 64 hex digits")
	}
	ctx, cancel := context.WithTimeout(ctx, backendTimeout)
	defer cancel()
	result, err := h.Backend.LookupTransfer(ctx, id, lowestThreshold, false)
	if errors.Is(err, api.ErrNotFound) {
		causes := "It may have expired or still be pending at another node, or the id may have a typing error"
		if !isArchive {
			causes += ". An archive node also searches earlier blocks"
		}
		return http.StatusNotFound, fmt.Errorf("%w. %s", err, causes)
	} else if err != nil {
		return http.StatusServiceUnavailable, err
	}
	if result.Status == api.StatusFinal {
		block, err := h.Backend.ReadBlock(ctx, result.Height, lowestThreshold, true)
		if err != nil {
			return http.StatusServiceUnavailable, err
		}
		page.Transfer = block.Entries[result.Index].Transfer
	}
	page.Result = &result
	return http.StatusOK, nil
}

func renderPage(name string, data any) ([]byte, error) {
	var page bytes.Buffer
	err := templates.ExecuteTemplate(&page, name, data)
	return page.Bytes(), err
}

func writePage(writer http.ResponseWriter, statusCode int, page []byte, renderError error) {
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
