package client

import (
	"context"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/bulrush-network/bulrush/internal/payments/transfer"
	"github.com/bulrush-network/bulrush/internal/rpc/api"
	"github.com/bulrush-network/bulrush/internal/rpc/rpctest"
)

const expiredTransferCount = initialWindow + 200

// startDelayedSettlement returns a new client and transfers that have expired. The node reports
// their expiry after settlementDelay, and counts them in receivedCount.
func startDelayedSettlement(t *testing.T, settlementDelay time.Duration, receivedCount *atomic.Int64) (*Client, *rpctest.Chain, []Transfer) {
	ledger := rpctest.NewChain(t, "test")
	expired := signTransfers(ledger, 0, expiredTransferCount)
	time.Sleep(time.Until(expired[0].GetExpiryTime()) + time.Minute)
	ledger.AdvanceTime(0)
	backend := &faultyBackend{Chain: ledger, submit: func(ctx context.Context, request *api.SubmitRequest, deliver func([]api.Result)) {
		if !slices.ContainsFunc(request.Transfers, func(sent transfer.Transfer) bool { return sent.IsExpired(ledger.GetTime()) }) {
			ledger.Submit(ctx, request, deliver)
			return
		}
		receivedCount.Add(int64(len(request.Transfers)))
		time.AfterFunc(settlementDelay, func() { claimExpiry(ctx, request, deliver) })
	}}
	client, _ := startClient(t, ledger, Config{}, backend)
	return client, ledger, expired
}

func TestNewClientSendsExpiredTransfersBeyondItsWindow(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		client, _, expired := startDelayedSettlement(t, 100*time.Millisecond, new(atomic.Int64))
		for _, result := range client.SubmitMany(t.Context(), expired, SubmitOptions{}) {
			expectResult(t, result, StatusExpired, "")
		}
		expectReleased(t, client)
	})
}

func TestExpiredTransfersDelayNoNewPayment(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		var receivedCount atomic.Int64
		client, ledger, expired := startDelayedSettlement(t, 10*time.Second, &receivedCount)
		ctx, cancel := context.WithCancel(t.Context())
		results := make(chan []Result, 1)
		go func() { results <- client.SubmitMany(ctx, expired, SubmitOptions{}) }()
		time.Sleep(time.Second)
		if receivedCount.Load() != initialWindow {
			t.Errorf("the node has received %d expired transfers, expected a full window of %d", receivedCount.Load(), initialWindow)
		}
		payment := ledger.SignTransfer(0, 0, 1)
		payment.ExpiresAt = ledger.GetTime().ToSeconds() + 30
		payment.Sign(ledger.Network.ChainID, rpctest.DeriveKey("account", 0))
		start := time.Now()
		result := client.Submit(t.Context(), Transfer(payment), SubmitOptions{})
		if latency := time.Since(start); result.Status != StatusFinal || latency > 100*time.Millisecond {
			t.Errorf("the new payment is %s after %s, expected final within 100ms", result.Status, latency)
		}
		cancel()
		<-results
		expectReleased(t, client)
	})
}

func TestSlowClockRefusesNoExpiredTransfer(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		ledger := rpctest.NewChain(t, "test")
		expired := signTransfers(ledger, 0, expiredTransferCount)
		ledger.AdvanceTime(testWindow)
		client, _ := startClient(t, ledger, Config{}, &faultyBackend{Chain: ledger, submit: func(ctx context.Context, request *api.SubmitRequest, deliver func([]api.Result)) {
			time.AfterFunc(100*time.Millisecond, func() { claimExpiry(ctx, request, deliver) })
		}})
		for _, result := range client.SubmitMany(t.Context(), expired, SubmitOptions{}) {
			expectResult(t, result, StatusExpired, "")
		}
	})
}
