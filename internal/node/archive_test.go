package node

import (
	"errors"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/node/config"
	"github.com/bulrush-network/bulrush/internal/node/home"
	"github.com/bulrush-network/bulrush/internal/storage/blockstore/blockstoretest"
	"github.com/bulrush-network/bulrush/internal/testing/memfs"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
	bulrushv1 "github.com/bulrush-network/bulrush/proto/bulrush/v1"
)

func TestArchiveFollowsNoRedirectOfItsSource(t *testing.T) {
	var sourceCount, targetCount atomic.Int64
	target := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { targetCount.Add(1) }))
	defer target.Close()
	source := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		sourceCount.Add(1)
		http.Redirect(writer, request, target.URL, http.StatusTemporaryRedirect)
	}))
	defer source.Close()
	fetchFromSource(t, source.URL)
	if sourceCount.Load() == 0 || targetCount.Load() != 0 {
		t.Errorf("the source got %d requests and the target of its redirect %d", sourceCount.Load(), targetCount.Load())
	}
}

// fetchFromSource returns the unlimited log of an archive that tries to fill a gap from sourceURL.
func fetchFromSource(t *testing.T, sourceURL string) string {
	var output strings.Builder
	archive := blockstoretest.Node{Chain: blockstoretest.NewChain(t, 1, 5, 1), FS: memfs.New(1), Archive: true}
	testutil.RequireNoError(t, archive.Open())
	testutil.RequireNoError(t, archive.Store.ContinueFrom(archive.Chain.Records[5].Commit))
	n := &node{home: &home.Home{Network: archive.Chain.Network}, store: archive.Store, logger: slog.New(slog.NewTextHandler(&output, nil))}
	n.fillGapsFrom(t.Context(), sourceURL)
	return output.String()
}

func TestArchiveLimitsTheResponsesOfItsSource(t *testing.T) {
	longText := strings.Repeat("x", 1<<20)
	for expected, respond := range map[string]func(http.ResponseWriter){
		"65536 byte": func(writer http.ResponseWriter) {
			writer.Header().Set("Content-Type", "application/json")
			writer.WriteHeader(http.StatusInternalServerError)
			_, _ = io.WriteString(writer, `{"code":"internal","message":"`+longText+`"}`)
		},
		"headers exceeded": func(writer http.ResponseWriter) { writer.Header().Set("Content-Type", longText) },
		"elements": func(writer http.ResponseWriter) {
			encoded, _ := proto.Marshal(&bulrushv1.ReadRecordsResponse{Records: make([][]byte, 1<<19)})
			writer.Header().Set("Content-Type", "application/proto")
			_, _ = writer.Write(encoded)
		},
	} {
		source := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) { respond(writer) }))
		if output := fetchFromSource(t, source.URL); len(output) > 1000 || !strings.Contains(output, expected) {
			t.Errorf("the log has %d bytes and starts with %.300q, expected a short error with %q", len(output), output, expected)
		}
		source.Close()
	}
}

func TestLogTruncatesLongValues(t *testing.T) {
	var output strings.Builder
	longText := strings.Repeat("x", 1<<20)
	newLogger(&output, config.Log{}).With("name", longText).Warn("failure", "error", errors.New(longText), "height", 7)
	if text := output.String(); len(text) > 3*maxLogValueBytes || strings.Count(text, "(1048576 bytes)") != 2 || !strings.Contains(text, "height=7") {
		t.Errorf("the line has %d bytes and ends with %q, expected two truncated values and the height", len(text), text[max(0, len(text)-100):])
	}
}

func TestArchiveWithoutItsExpiryWindowIsNotReady(t *testing.T) {
	blocks := blockstoretest.NewChain(t, 1, 5, 1)
	archive := blockstoretest.Node{Chain: blocks, FS: memfs.New(1), Archive: true, ArchiveHeights: chain.HeightRange{First: 5}}
	// Only a chain with seals has an expiry window.
	blocks.Records[5].Commit.IsExtended, blocks.Records[5].Commit.SealEndTime = true, 1
	testutil.RequireNoError(t, archive.Open())
	testutil.RequireNoError(t, archive.Store.ContinueFrom(blocks.Records[4].Commit))
	testutil.RequireNoError(t, archive.Store.Append(blocks.Records[5]))
	response := httptest.NewRecorder()
	(&node{store: archive.Store}).newHealthRoutes().ServeHTTP(response, httptest.NewRequestWithContext(t.Context(), http.MethodGet, "/readyz/archive", nil))
	if expected := "expiry window below height 5"; response.Code != http.StatusServiceUnavailable || !strings.Contains(response.Body.String(), expected) {
		t.Errorf("the response has status %d with %q, expected 503 with %q", response.Code, response.Body, expected)
	}
}
