package client

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/bulrush-network/bulrush/internal/rpc"
	"github.com/bulrush-network/bulrush/internal/rpc/api"
)

func TestRetryOfAPrunedNonceReachesTheArchiveAmongManyNodes(t *testing.T) {
	t.Parallel()
	ledger := buildChain(t, 1)
	var archive atomic.Pointer[node]
	pruned := &faultyBackend{Chain: ledger}
	pruned.submit = func(ctx context.Context, request *api.SubmitRequest, deliver func([]api.Result)) {
		// Otherwise the retries would race with the archive's status.
		for pruned.receivedCount.Load() > 1 && archive.Load().retention.Load() == nil && ctx.Err() == nil {
			time.Sleep(time.Millisecond)
		}
		respondToAll(api.Result{Status: api.StatusUnknown, Reason: api.ReasonNoncePruned})(ctx, request, deliver)
	}
	config := serveManyNodes(t, ledger, pruned, pruned)
	config.Nodes, config.RetryDelay = append(config.Nodes, ledger.StartServer(t, rpc.Config{}).URL), time.Millisecond
	client, err := New(config)
	expectNoError(t, err)
	defer client.Close()
	postponeHedges(client)
	client.stragglerTimeout = time.Hour
	archive.Store(findNode(client, len(config.Nodes)-1))
	for _, member := range client.nodes.nodes {
		if member != archive.Load() {
			member.retention.Store(&retentionRecord{hasGap: true, receivedAt: time.Now().Add(time.Hour)})
		}
	}
	expectResult(t, client.Submit(t.Context(), signTransfer(ledger, 0, 0, 1), SubmitOptions{Timeout: 5 * time.Minute}), StatusFinal, "")
}
