package client

import (
	"errors"
	"fmt"
	"testing"

	"github.com/bulrush-network/bulrush/internal/rpc/rpctest"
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

func TestKnownIssueRetryAfterARestartOfAnExternalSignerReportsAnEqualPayment(t *testing.T) {
	t.Parallel()
	ledger, key := rpctest.NewChain(t, "test"), GenerateKey()
	client, _ := startClient(t, ledger, Config{}, nil)
	stopped := newExternalWallet(client, key)
	var stored Transfer
	for range 2 {
		var err error
		stored, err = stopped.Sign(t.Context(), key.GetPublicKey(), 5)
		expectNoError(t, err)
	}
	other, err := newExternalWallet(client, key).Send(t.Context(), key.GetPublicKey(), 5, SubmitOptions{})
	expectNoError(t, err)
	expectResult(t, other, StatusFinal, "")
	testutil.ExpectFailure(t, "a stored deterministic transfer does not name the marker of its wallet", func() error {
		if retried := newExternalWallet(client, key).Submit(t.Context(), stored, SubmitOptions{}); retried.Status == StatusFinal && retried.ID == other.ID {
			return fmt.Errorf("two payments are final as transfer %s", other.ID)
		}
		return nil
	})
}
