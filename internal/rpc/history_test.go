package rpc_test

import (
	"context"
	"fmt"
	"testing"

	"github.com/bulrush-network/bulrush/internal/rpc"
	"github.com/bulrush-network/bulrush/internal/rpc/api"
	"github.com/bulrush-network/bulrush/internal/rpc/rpctest"
)

// advancingHistoryBackend finalizes a transfer before it reads a page.
type advancingHistoryBackend struct{ *rpctest.Chain }

func (b advancingHistoryBackend) ListAccountTransfers(ctx context.Context, request api.HistoryRequest) (api.HistoryPage, error) {
	b.Order(b.SignTransfer(0, 0, 5))
	return b.Chain.ListAccountTransfers(ctx, request)
}

func TestLastHistoryPageHasNoEntryAboveItsFinalHeight(t *testing.T) {
	ledger := rpctest.NewChain(t, "test")
	server := ledger.StartServer(t, rpc.Config{Backend: advancingHistoryBackend{ledger}})
	expectContains(t, postJSON(t, server, "ListAccountTransfers", fmt.Sprintf(`{"address":"%s"}`, ledger.SignTransfer(0, 0, 5).Sender)),
		`"amount":"5"`, `"final_height":"1"`)
}
