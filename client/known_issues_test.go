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

func TestKnownIssueExternalSignerRepeatsAPaymentBehindLaggingNodes(t *testing.T) {
	t.Parallel()
	ledger, key := rpctest.NewChain(t, "test"), GenerateKey()
	backend := newFalseNonceBackend(ledger, 0)
	client, _ := startClient(t, ledger, Config{}, backend)
	signer := &remoteSigner{Signer: key, signingKey: key}
	first, err := client.NewWallet(signer).Send(t.Context(), key.GetPublicKey(), 5, SubmitOptions{})
	expectNoError(t, err)
	backend.offset.Store(^uint64(0))
	testutil.ExpectFailure(t, "a deterministic signature cannot distinguish a payment from an earlier one with its id", func() error {
		second, _ := client.NewWallet(signer).Send(t.Context(), key.GetPublicKey(), 5, SubmitOptions{})
		if second.Status == StatusFinal && second.ID == first.ID {
			return fmt.Errorf("two payments are final as transfer %s", first.ID)
		}
		return nil
	})
}
