package client

import (
	"fmt"
	"testing"

	"github.com/bulrush-network/bulrush/internal/rpc/rpctest"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

func TestKnownIssueOnlyNodeCanFalsifyABalance(t *testing.T) {
	t.Parallel()
	ledger := buildChain(t, 1)
	client, _ := startClient(t, ledger, Config{}, &tamperingBackend{Chain: ledger})
	testutil.ExpectFailure(t, "a balance has no proof, so the only responding node can falsify it", func() error {
		if account, err := client.GetAccount(t.Context(), Address{1}); err == nil && account.Balance != rpctest.InitialBalance {
			return fmt.Errorf("the balance is %d, expected %d or an error", account.Balance, rpctest.InitialBalance)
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
