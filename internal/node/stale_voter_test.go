package node

import (
	"fmt"
	"net/http"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/peer/transport"
	"github.com/bulrush-network/bulrush/internal/replica/freshness"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

const staleMessageDelay = freshness.MaxAge + time.Second

// delayedProcess receives each message staleMessageDelay late while isSlow is set.
type delayedProcess struct {
	laggingProcess
	hasHandledStaleMessage atomic.Bool
}

func (p *delayedProcess) HandleMessage(now time.Duration, peer transport.PeerID, data []byte) error {
	p.queue = append(p.queue, delayedMessage{now + staleMessageDelay, peer, slices.Clone(data)})
	return nil
}

func (p *delayedProcess) Advance(now time.Duration) (time.Duration, error) {
	if len(p.queue) != 0 && p.queue[0].dueTime <= now && p.isSlow.Load() {
		defer p.hasHandledStaleMessage.Store(true)
	}
	return p.laggingProcess.Advance(now)
}

// The delay begins with a time in StateNoQuorum.
func TestValidatorThatResumesWithOldMessagesIsNotReady(t *testing.T) {
	testutil.RequireLongTests(t)
	t.Parallel()
	nodes, link := createNodesWithParameters(t, []chain.Weight{1, 100_000}, chain.GetDefaultParameters()), new(delayedProcess)
	nodes[0].hooks.WrapProcess = func(wrapped transport.Process) transport.Process {
		link.Process = wrapped
		return link
	}
	for _, started := range nodes {
		started.startNode(t)
	}
	nodes[0].waitForMetricsPage(t, "/readyz", http.StatusOK, "voting")
	requireFinalTransfer(t, nodes[0].newClient(t, "http", nil), nodes[0].key)
	link.isSlow.Store(true)
	testutil.WaitUntil(t, testTimeout, "the validator handles a delayed message", link.hasHandledStaleMessage.Load)
	for range 40 {
		response, err := http.Get(fmt.Sprintf("http://%s/readyz", nodes[0].settings.Metrics.ListenAddress))
		testutil.RequireNoError(t, err)
		testutil.RequireNoError(t, response.Body.Close())
		if response.StatusCode == http.StatusOK {
			t.Fatalf("the validator is ready with messages that are %s old", staleMessageDelay)
		}
		time.Sleep(100 * time.Millisecond)
	}
	link.isSlow.Store(false)
	nodes[0].waitForMetricsPage(t, "/readyz", http.StatusOK, "voting")
}
