package client

import (
	"testing"
	"time"

	"github.com/bulrush-network/bulrush/internal/rpc/api"
)

func TestLastHistoryPageDoesNotEndBeforeItsStart(t *testing.T) {
	t.Parallel()
	ledger, lagging := buildChain(t, 3), buildChain(t, 1)
	address := signTransfer(ledger, 1, 0, 1).Sender
	for name, backends := range map[string][]api.Backend{"two archives": {ledger, lagging}, "three archives": {ledger, lagging, lagging}} {
		client, _ := startClient(t, ledger, Config{}, backends...)
		client.stragglerTimeout = time.Hour
		request, entryCount := HistoryRequest{Address: address}, 0
		for range 6 {
			page, err := client.ListAccountTransfers(t.Context(), request)
			expectNoError(t, err)
			entryCount += len(page.Entries)
			if request.From = (Position{Height: page.FinalHeight + 1}); page.Next != nil {
				request.From = *page.Next
			}
		}
		if entryCount != 6 || request.From != (Position{Height: 4}) {
			t.Errorf("with %s a poller has %d entries and the position %+v, expected 6 and height 4", name, entryCount, request.From)
		}
	}
}
