package client

import (
	"errors"
	"fmt"
	"testing"

	"github.com/bulrush-network/bulrush/internal/rpc/rpctest"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

func TestKnownIssueOnlyArchiveOmitsAFailedIncomingTransfer(t *testing.T) {
	t.Parallel()
	ledger := rpctest.NewChain(t, "test")
	overdraft := ledger.SignTransfer(0, 0, 2*rpctest.InitialBalance)
	ledger.Order(overdraft)
	client, _ := startClient(t, ledger, Config{}, nil)
	testutil.ExpectFailure(t, "a transfer that changes neither the balance nor the nonce does not enter the totals", func() error {
		if client.VerifyHistory(t.Context(), NewHistoryTotals(overdraft.Recipient), 1) == nil {
			return errors.New("an empty history passes, expected one entry")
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
