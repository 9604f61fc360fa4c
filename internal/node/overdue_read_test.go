package node

import (
	"context"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/bulrush-network/bulrush/internal/peer/transport"
	"github.com/bulrush-network/bulrush/internal/replica/freshness"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
	bulrushv1 "github.com/bulrush-network/bulrush/proto/bulrush/v1"
	"github.com/bulrush-network/bulrush/proto/bulrush/v1/bulrushv1connect"
)

// readRequestFilter drops a node's requests for a read index while isDropping is set.
type readRequestFilter struct {
	transport.Transport
	isDropping *atomic.Bool
}

func (f readRequestFilter) Send(peer transport.PeerID, lane transport.Lane, message []byte) {
	if message[0] != freshness.KindRequest || !f.isDropping.Load() {
		f.Transport.Send(peer, lane, message)
	}
}

func TestObserverWithUnconfirmedReadsIsNotReady(t *testing.T) {
	t.Parallel()
	g, isDropping := createGovernedNetwork(t), new(atomic.Bool)
	observer := g.nodes[4]
	observer.hooks.WrapTransport = func(inner transport.Transport) transport.Transport { return readRequestFilter{inner, isDropping} }
	for _, created := range g.nodes {
		created.startNode(t)
	}
	observer.waitForMetricsPage(t, "/readyz", http.StatusOK, "observing")
	isDropping.Store(true)
	service := bulrushv1connect.NewBulrushServiceClient(http.DefaultClient, "http://"+observer.settings.API.ListenAddress)
	testutil.WaitUntil(t, testTimeout, "the observer is not ready", func() bool {
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		_, _ = service.GetAccount(ctx, connect.NewRequest(&bulrushv1.GetAccountRequest{Address: observer.key.GetPublicKey().String(), WaitForNewBlocks: true}))
		_, err := getResponseBody(http.DefaultClient, "http://"+observer.settings.Metrics.ListenAddress+"/readyz", http.StatusServiceUnavailable, "observing: no quorum confirms")
		return err == nil
	})
	isDropping.Store(false)
	observer.waitForMetricsPage(t, "/readyz", http.StatusOK, "observing")
}
