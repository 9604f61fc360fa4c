package rpc_test

import (
	"context"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"

	"connectrpc.com/connect"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/rpc"
	"github.com/bulrush-network/bulrush/internal/rpc/api"
	"github.com/bulrush-network/bulrush/internal/rpc/rpctest"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
	bulrushv1 "github.com/bulrush-network/bulrush/proto/bulrush/v1"
	"github.com/bulrush-network/bulrush/proto/bulrush/v1/bulrushv1connect"
)

// resumingBackend is stale until its first GetAccount has read the state.
type resumingBackend struct {
	*rpctest.Chain
	isCurrent atomic.Bool
}

func (b *resumingBackend) GetAccount(ctx context.Context, address chain.PublicKey) (api.Account, error) {
	defer b.isCurrent.Store(true)
	return b.Chain.GetAccount(ctx, address)
}

func (b *resumingBackend) WaitForHeightStatus(context.Context, chain.Percent) (api.HeightStatus, error) {
	if b.isCurrent.Load() {
		return api.HeightCurrent, nil
	}
	return api.HeightStale, nil
}

func TestAccountThatWasReadInAStallIsNotCurrent(t *testing.T) {
	ledger := rpctest.NewChain(t, "current-account")
	service := bulrushv1connect.NewBulrushServiceClient(http.DefaultClient, ledger.StartServer(t, rpc.Config{Backend: &resumingBackend{Chain: ledger}}).URL)
	for _, expected := range []bool{false, true} {
		response, err := service.GetAccount(t.Context(), connect.NewRequest(&bulrushv1.GetAccountRequest{Address: strings.Repeat("11", 32)}))
		if testutil.RequireNoError(t, err); response.Msg.GetIsCurrent() != expected {
			t.Errorf("is_current is %t, expected %t", response.Msg.GetIsCurrent(), expected)
		}
	}
}
