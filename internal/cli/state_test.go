package cli

import (
	"context"
	"errors"
	"testing"

	"github.com/bulrush-network/bulrush/client"
	"github.com/bulrush-network/bulrush/internal/rpc"
	"github.com/bulrush-network/bulrush/internal/rpc/api"
)

// omittingBackend reports the genesis state and an empty history for every account.
type omittingBackend struct{ laggingBackend }

func (b omittingBackend) GetAccount(ctx context.Context, address client.Address) (api.Account, error) {
	account, err := b.laggingBackend.GetAccount(ctx, address)
	account.Height = b.GetFinalHeight(client.DefaultThreshold)
	return account, err
}

func (omittingBackend) ListAccountTransfers(context.Context, api.HistoryRequest) (api.HistoryPage, error) {
	return api.HistoryPage{}, nil
}

func TestOnlyNodeCannotHideAPaymentFromAPinnedGenesis(t *testing.T) {
	f := newFixture(t)
	f.ledger.Order(f.ledger.SignTransfer(0, 0, 10))
	hostileURL := f.ledger.StartServer(t, rpc.Config{Backend: omittingBackend{laggingBackend{f.ledger}}}).URL
	t.Setenv(genesisVariable, f.genesisPath)
	for command, expected := range map[string]string{"account": `{"balance":1000010}`, "history": `{"amount":10}`} {
		f.expectJSON(true, []string{expected}, command, f.payee, "--node", f.url)
		if output, err := f.runCommand(command, f.payee, "--node", hostileURL); err == nil || errors.Is(err, context.DeadlineExceeded) {
			t.Errorf("%s printed %q with error %v, expected a failed verification", command, output, err)
		}
	}
}
