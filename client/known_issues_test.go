package client

import (
	"errors"
	"testing"

	"github.com/bulrush-network/bulrush/internal/testing/testutil"
	bulrushv1 "github.com/bulrush-network/bulrush/proto/bulrush/v1"
	"github.com/bulrush-network/bulrush/proto/bulrush/v1/bulrushv1connect"
)

func TestKnownIssueUnverifiedPageOfTheOnlyArchiveOmitsAnEntry(t *testing.T) {
	t.Parallel()
	ledger := buildChain(t, 1)
	address := signTransfer(ledger, 0, 0, 1).Sender
	url := serveFixedResponse(t, ledger, bulrushv1connect.BulrushServiceListAccountTransfersProcedure, &bulrushv1.ListAccountTransfersResponse{FinalHeight: 1})
	client, _ := startClient(t, ledger, Config{Nodes: []string{url}})
	expectInvalid(t, "an empty page", client.VerifyEntryCount(t.Context(), address, 1, 1, 0, 0))
	testutil.ExpectFailure(t, "no commit covers the set of an account's transfers", func() error {
		if page, err := client.ListAccountTransfers(t.Context(), HistoryRequest{Address: address}); err == nil && len(page.Entries) == 0 {
			return errors.New("the page is empty, expected one entry")
		}
		return nil
	})
}
