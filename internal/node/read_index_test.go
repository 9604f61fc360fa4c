package node

import (
	"net/http"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/peer/transport"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
	bulrushv1 "github.com/bulrush-network/bulrush/proto/bulrush/v1"
	"github.com/bulrush-network/bulrush/proto/bulrush/v1/bulrushv1connect"
)

// cappedDelayProcess receives messages at half speed while isSlow is set, until they are 4 s late.
type cappedDelayProcess struct {
	laggingProcess
	hasReachedCap atomic.Bool
}

func (p *cappedDelayProcess) HandleMessage(now time.Duration, peer transport.PeerID, data []byte) error {
	const maxDelay = 4 * time.Second
	if !p.isSlow.Load() {
		p.slowSince = now
	}
	p.hasReachedCap.Store(now-p.slowSince >= maxDelay)
	p.queue = append(p.queue, delayedMessage{now + min(now-p.slowSince, maxDelay), peer, slices.Clone(data)})
	return nil
}

func TestBalanceOfALaggingValidatorFollowsAFinalTransfer(t *testing.T) {
	t.Parallel()
	nodes, link := createNodesWithParameters(t, []chain.Weight{1, 100_000}, chain.GetDefaultParameters()), new(cappedDelayProcess)
	nodes[0].hooks.WrapProcess = func(wrapped transport.Process) transport.Process {
		link.Process = wrapped
		return link
	}
	for _, started := range nodes {
		started.startNode(t)
	}
	for _, started := range nodes {
		started.waitForMetricsPage(t, "/readyz", http.StatusOK, "voting")
	}
	link.isSlow.Store(true)
	testutil.WaitUntil(t, testTimeout, "the delay has reached its cap", link.hasReachedCap.Load)
	requireFinalTransfer(t, nodes[1].newClient(t, "http", nil), nodes[1].key)
	laggingService := bulrushv1connect.NewBulrushServiceClient(http.DefaultClient, "http://"+nodes[0].settings.API.ListenAddress)
	request := &bulrushv1.GetAccountRequest{Address: nodes[1].key.GetPublicKey().String(), WaitForNewBlocks: true}
	testutil.WaitUntil(t, testTimeout, "the lagging validator returns a balance", func() bool {
		response, err := laggingService.GetAccount(t.Context(), connect.NewRequest(request))
		if expected := uint64(1_000_000 - 5000 - 1); err == nil && response.Msg.GetBalance() != expected {
			t.Fatalf("the balance is %d, expected %d", response.Msg.GetBalance(), expected)
		}
		// A validator that has detected its lag may refuse the read.
		link.isSlow.Store(false)
		return err == nil
	})
}
