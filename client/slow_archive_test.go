package client

import (
	"context"
	"testing"
	"time"

	"github.com/bulrush-network/bulrush/internal/rpc/api"
)

func TestSlowArchiveDecidesAPrunedNonce(t *testing.T) {
	t.Parallel()
	ledger := buildChain(t, 1)
	pruned := &faultyBackend{Chain: ledger, submit: respondToAll(api.Result{Status: api.StatusUnknown, Reason: api.ReasonNoncePruned})}
	slow := &faultyBackend{Chain: ledger, submit: func(ctx context.Context, request *api.SubmitRequest, deliver func([]api.Result)) {
		time.Sleep(2 * initialHedgeDelay)
		ledger.Submit(ctx, request, deliver)
	}}
	client, _ := startClient(t, ledger, Config{RetryDelay: time.Millisecond}, pruned, pruned, pruned, pruned, slow)
	expectResult(t, client.Submit(t.Context(), signTransfer(ledger, 0, 0, 1), SubmitOptions{Timeout: time.Hour}), StatusFinal, "")
}
