package client

import (
	"context"
	"testing"

	"github.com/bulrush-network/bulrush/internal/payments/transfer"
	"github.com/bulrush-network/bulrush/internal/rpc/api"
	"github.com/bulrush-network/bulrush/internal/rpc/rpctest"
)

// unprovableHistoryBackend serves history entries that fail verification from height 3 on.
type unprovableHistoryBackend struct{ *rpctest.Chain }

func (b unprovableHistoryBackend) ListAccountTransfers(ctx context.Context, request api.HistoryRequest) (api.HistoryPage, error) {
	page, err := b.Chain.ListAccountTransfers(ctx, request)
	for index := range page.Entries {
		if page.Entries[index].Height >= 3 {
			page.Entries[index].Outcome = transfer.InsufficientFunds
		}
	}
	return page, err
}

func TestHistoryNeedsNoProofAboveToHeight(t *testing.T) {
	ledger := rpctest.NewChain(t, "test")
	for nonce := range uint64(4) {
		ledger.Order(ledger.SignTransfer(0, nonce, 1))
	}
	client, _ := startClient(t, ledger, Config{}, unprovableHistoryBackend{ledger})
	address := signTransfer(ledger, 0, 0, 1).Sender
	for limit := 1; limit <= 5; limit++ {
		page, err := client.ListAccountTransfers(t.Context(), HistoryRequest{Address: address, Limit: limit, ToHeight: 2})
		expectNoError(t, err)
		isLastPage := page.Next == nil && page.FinalHeight == 2
		if len(page.Entries) != min(limit, 2) || isLastPage != (limit >= 2) {
			t.Errorf("limit %d: the page is %+v, expected the history to end at height 2", limit, page)
		}
	}
	if _, err := client.ListAccountTransfers(t.Context(), HistoryRequest{Address: address, ToHeight: 3}); err == nil {
		t.Error("the entry of height 3 passed verification, expected an error")
	}
}
