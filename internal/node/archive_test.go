package node

import (
	"log/slog"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"github.com/bulrush-network/bulrush/internal/node/home"
	"github.com/bulrush-network/bulrush/internal/storage/blockstore/blockstoretest"
	"github.com/bulrush-network/bulrush/internal/testing/memfs"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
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
	archive := blockstoretest.Node{Chain: blockstoretest.NewChain(t, 1, 5, 1), FS: memfs.New(1), Archive: true}
	testutil.RequireNoError(t, archive.Open())
	testutil.RequireNoError(t, archive.Store.ContinueFrom(archive.Chain.Records[5].Commit))
	n := &node{home: &home.Home{Network: archive.Chain.Network}, store: archive.Store, logger: slog.New(slog.DiscardHandler)}
	n.fillGapsFrom(t.Context(), source.URL)
	if sourceCount.Load() == 0 || targetCount.Load() != 0 {
		t.Errorf("the source got %d requests and the target of its redirect %d", sourceCount.Load(), targetCount.Load())
	}
}
