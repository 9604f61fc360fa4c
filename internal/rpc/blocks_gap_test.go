package rpc_test

import (
	"context"
	"strings"
	"testing"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/rpc"
	"github.com/bulrush-network/bulrush/internal/rpc/api"
	"github.com/bulrush-network/bulrush/internal/rpc/rpctest"
)

// backendWithGap lacks block 3.
type backendWithGap struct{ *rpctest.Chain }

func (b backendWithGap) ReadBlock(ctx context.Context, height chain.Height, threshold chain.Percent, withTransfers bool) (*api.Block, error) {
	if height == 3 {
		return nil, &api.PrunedError{EarliestHeight: 4}
	}
	return b.Chain.ReadBlock(ctx, height, threshold, withTransfers)
}

func TestPageOfBlocksEndsBeforeAGap(t *testing.T) {
	ledger := rpctest.NewChain(t, "test")
	for paymentID := range uint64(4) {
		ledger.Order(ledger.SignTransfer(0, paymentID, 5))
	}
	server := ledger.StartServer(t, rpc.Config{Backend: backendWithGap{ledger}})
	if page := postJSON(t, server, "ReadBlocks", `{"range":{"from_height":1}}`); strings.Count(page, `"outcome":"applied"`) != 2 {
		t.Errorf("first page is %s, expected the blocks 1 and 2", page)
	}
	expectContains(t, postJSON(t, server, "ReadBlocks", `{"range":{"from_height":3}}`), `"code":"out_of_range"`)
}
