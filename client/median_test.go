package client

import (
	"context"
	"testing"
	"time"

	"github.com/bulrush-network/bulrush/internal/rpc/api"
	"github.com/bulrush-network/bulrush/internal/rpc/rpctest"
)

type falseFieldsBackend struct{ *rpctest.Chain }

func (b falseFieldsBackend) GetAccount(ctx context.Context, address Address) (api.Account, error) {
	account, err := b.Chain.GetAccount(ctx, address)
	account.Balance, account.Nonce, account.Height = account.Balance+1, 777777, 999999999
	return account, err
}

func TestMedianBalanceDoesNotDecideTheOtherFields(t *testing.T) {
	t.Parallel()
	ledger := buildChain(t, 3)
	client, _ := startClient(t, ledger, Config{}, falseFieldsBackend{ledger}, ledger, buildChain(t, 1))
	client.stragglerTimeout = time.Hour
	for _, getAccount := range listAccountReaders(client) {
		if account, err := getAccount(t.Context(), signTransfer(ledger, 0, 0, 1).Sender); err != nil || account.Nonce > 3 || account.Height > 3 {
			t.Errorf("the account is %+v with error %v, expected the state of an honest node", account, err)
		}
	}
}
