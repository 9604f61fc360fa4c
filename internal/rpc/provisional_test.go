package rpc_test

import (
	"context"
	"testing"

	"connectrpc.com/connect"

	"github.com/bulrush-network/bulrush/internal/payments/transfer"
	"github.com/bulrush-network/bulrush/internal/rpc"
	"github.com/bulrush-network/bulrush/internal/rpc/api"
	"github.com/bulrush-network/bulrush/internal/rpc/rpctest"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
	bulrushv1 "github.com/bulrush-network/bulrush/proto/bulrush/v1"
	"github.com/bulrush-network/bulrush/proto/bulrush/v1/bulrushv1connect"
)

// provisionalBackend precedes each final result with a provisional one, if that is requested.
type provisionalBackend struct{ *rpctest.Chain }

func (b provisionalBackend) Submit(ctx context.Context, request *api.SubmitRequest, deliver func([]api.Result)) {
	if request.DeliverProvisional != nil {
		request.DeliverProvisional([]api.ProvisionalResult{{Outcome: transfer.Applied, Height: 1, Index: 2}})
	}
	b.Chain.Submit(ctx, request, deliver)
}

func TestOnlyBinaryCallsThatRequestThemGetProvisionalResults(t *testing.T) {
	ledger := rpctest.NewChain(t, "test")
	server, signed := ledger.StartServer(t, rpc.Config{Backend: provisionalBackend{ledger}}), ledger.SignTransfer(0, 0, 5)
	for _, test := range []struct {
		isRequested, isJSON bool
		expectedCount       int
	}{{true, false, 1}, {false, false, 0}, {true, true, 0}} {
		var options []connect.ClientOption
		if test.isJSON {
			options = append(options, connect.WithProtoJSON())
		}
		call, err := bulrushv1connect.NewBulrushServiceClient(newHTTP2Client(t), server.URL, options...).SubmitBatch(t.Context(), connect.NewRequest(
			&bulrushv1.SubmitStreamRequest{Transfers: signed.Append(nil), FirstTag: 7, WithProvisionalResults: test.isRequested}))
		testutil.RequireNoError(t, err)
		provisionalCount, finalCount := 0, 0
		for call.Receive() {
			finalCount += len(call.Msg().GetResults())
			for _, result := range call.Msg().GetProvisionalResults() {
				if provisionalCount++; result.GetTag() != 7 || result.GetIndex() != 2 {
					t.Errorf("the provisional result is %v, expected tag 7 and index 2", result)
				}
			}
		}
		if call.Err() != nil || provisionalCount != test.expectedCount || finalCount != 1 {
			t.Errorf("%+v: %d provisional results, %d final ones and the error %v", test, provisionalCount, finalCount, call.Err())
		}
	}
}
