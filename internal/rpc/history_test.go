package rpc_test

import (
	"context"
	"fmt"
	"testing"

	"github.com/bulrush-network/bulrush/internal/chain"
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

// haltedBackend is a node whose configured threshold is above that of the last block of a halted chain.
type haltedBackend struct{ *rpctest.Chain }

func (b haltedBackend) GetStatus() api.NodeStatus {
	status := b.Chain.GetStatus()
	status.Threshold = rpctest.Threshold + 1
	return status
}

func (b haltedBackend) WaitUntilFinal(ctx context.Context, height chain.Height, threshold chain.Percent) error {
	if threshold > rpctest.Threshold {
		return &api.UnavailableError{Reason: api.ReasonHalted}
	}
	return b.Chain.WaitUntilFinal(ctx, height, threshold)
}

func TestHaltedNodeServesItsLastBlockBelowItsConfiguredThreshold(t *testing.T) {
	ledger := rpctest.NewChain(t, "test")
	signed := ledger.SignTransfer(0, 0, 5)
	ledger.Order(signed)
	server := ledger.StartServer(t, rpc.Config{Backend: haltedBackend{ledger}})
	expectContains(t, postJSON(t, server, "ListAccountTransfers", fmt.Sprintf(`{"address":"%s","to_height":1}`, signed.Sender)), `"amount":"5"`)
	expectContains(t, postJSON(t, server, "GetAccountProofs", fmt.Sprintf(`{"address":"%s","height":1}`, signed.Sender)), `"later":`)
}
