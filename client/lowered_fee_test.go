package client

import (
	"context"
	"sync/atomic"
	"testing"

	"github.com/bulrush-network/bulrush/internal/chain/membership"
	"github.com/bulrush-network/bulrush/internal/rpc/api"
	"github.com/bulrush-network/bulrush/internal/rpc/rpctest"
)

func TestNodeBeforeALoweredFeeIsNotTakenForFaulty(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		ledger := rpctest.NewChain(t, "test")
		for _, fee := range []uint64{9, 2} {
			ledger.ApplyActions(t, membership.Action{Kind: membership.SetParameter, Name: "transfer_fee", Value: fee})
		}
		ledger.AdvanceTime(0)
		var callCount atomic.Int64
		client, _ := startClient(t, ledger, Config{}, &faultyBackend{Chain: ledger, submit: func(ctx context.Context, request *api.SubmitRequest, deliver func([]api.Result)) {
			if callCount.Add(1) == 1 {
				refuseAll(ReasonFeeTooLow)(ctx, request, deliver)
			} else {
				ledger.Submit(ctx, request, deliver)
			}
		}})
		result, err := client.NewWallet(getAccountKey(0)).SendPayment(t.Context(), testPayment, SubmitOptions{MaxRefusals: 2})
		if expectNoError(t, err); result.Status != StatusFinal || callCount.Load() != 2 || client.nodes.invalidResponseCount.Load() != 0 {
			t.Errorf("the payment is %s after %d calls and %d invalid responses, expected final after 2 and none", result.Status, callCount.Load(), client.nodes.invalidResponseCount.Load())
		}
	})
}
