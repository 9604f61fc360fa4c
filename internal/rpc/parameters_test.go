package rpc_test

import (
	"sync/atomic"
	"testing"

	"connectrpc.com/connect"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/chain/membership"
	"github.com/bulrush-network/bulrush/internal/rpc"
	"github.com/bulrush-network/bulrush/internal/rpc/rpctest"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
	bulrushv1 "github.com/bulrush-network/bulrush/proto/bulrush/v1"
)

func TestLoweredFeeIsAnnouncedOnlyOnceItsEpochIsDurable(t *testing.T) {
	ledger := rpctest.NewChain(t, "test")
	for _, fee := range []uint64{9, 2} {
		ledger.ApplyActions(t, membership.Action{Kind: membership.SetParameter, Name: "transfer_fee", Value: fee})
	}
	lowered := ledger.GetHistory().GetLatest().Network
	lowered.Latest = new(atomic.Pointer[chain.Network])
	service := newGRPCClient(t, ledger.StartServer(t, rpc.Config{}))
	for expectedFee, durable := range map[uint64]*chain.Network{9: lowered.Previous, 2: lowered} {
		lowered.Latest.Store(durable)
		response, err := service.GetTransferParameters(t.Context(), connect.NewRequest(&bulrushv1.GetTransferParametersRequest{}))
		if testutil.RequireNoError(t, err); response.Msg.GetFee() != expectedFee {
			t.Errorf("the fee is %d while epoch %d is the last durable one, expected %d", response.Msg.GetFee(), durable.Epoch, expectedFee)
		}
	}
}
