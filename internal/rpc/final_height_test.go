package rpc_test

import (
	"context"
	"net/http"
	"testing"

	"connectrpc.com/connect"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/rpc"
	"github.com/bulrush-network/bulrush/internal/rpc/api"
	"github.com/bulrush-network/bulrush/internal/rpc/rpctest"
	bulrushv1 "github.com/bulrush-network/bulrush/proto/bulrush/v1"
	"github.com/bulrush-network/bulrush/proto/bulrush/v1/bulrushv1connect"
)

type heightStatusBackend struct {
	*rpctest.Chain
	status api.HeightStatus
	err    error
}

func (b heightStatusBackend) WaitForHeightStatus(context.Context, chain.Percent) (api.HeightStatus, error) {
	return b.status, b.err
}

func TestReadBlocksGivesNoFinalHeightAfterALossOfData(t *testing.T) {
	ledger := rpctest.NewChain(t, "final-height")
	ledger.Order(ledger.SignTransfer(0, 0, 1))
	for _, backend := range []heightStatusBackend{
		{ledger, api.HeightCurrent, nil}, {ledger, api.HeightStale, nil}, {ledger, api.HeightUnknown, nil},
		{ledger, api.HeightUnknown, &api.UnavailableError{Reason: api.ReasonCatchingUp}},
	} {
		service := bulrushv1connect.NewBulrushServiceClient(http.DefaultClient, ledger.StartServer(t, rpc.Config{Backend: backend}).URL)
		for _, omitsHeight := range []bool{false, true} {
			response, err := service.ReadBlocks(t.Context(), connect.NewRequest(&bulrushv1.ReadBlocksRequest{OmitFinalHeight: omitsHeight}))
			if (err != nil) != (backend.err != nil && !omitsHeight) {
				t.Fatalf("status %d, omit_final_height %t: the error is %v", backend.status, omitsHeight, err)
			} else if err != nil {
				continue
			}
			hasHeight := !omitsHeight && backend.status != api.HeightUnknown
			if page := response.Msg; len(page.GetBlocks()) != 1 || (page.GetFinalHeight() == 1) != hasHeight ||
				page.GetIsStale() != (!omitsHeight && backend.status != api.HeightCurrent) {
				t.Errorf("status %d, omit_final_height %t: the response is %v", backend.status, omitsHeight, page)
			}
		}
	}
}
