// The race detector makes the hashing of two million accounts 15 times slower.
//go:build !race

package client

import (
	"testing"
	"time"

	"github.com/bulrush-network/bulrush/internal/rpc/api"
	"github.com/bulrush-network/bulrush/internal/rpc/rpctest"
)

func TestTwoNodesCannotFalsifyALargeLedger(t *testing.T) {
	ledger := rpctest.NewChainWithFillers(t, "test", 1<<21)
	payment := ledger.SignTransfer(0, 0, 1)
	ledger.Order(payment)
	connect := func(backends ...api.Backend) *Client {
		client, _ := startClient(t, ledger, Config{}, backends...)
		client.stragglerTimeout = time.Hour
		return client
	}
	_, err := connect(inflatedBalanceBackend{ledger}, inflatedBalanceBackend{ledger}).GetAccount(t.Context(), payment.Sender)
	expectInvalid(t, "a false balance", err)
	expectInvalid(t, "a history without its receipt", connect(nil, nil).VerifyHistoryTotals(t.Context(), NewHistoryTotals(payment.Recipient), 1))
	if account, err := connect(nil).GetAccount(t.Context(), payment.Recipient); account.Balance != rpctest.InitialBalance+1 {
		t.Errorf("the account is %+v with error %v, expected the balance %d", account, err, rpctest.InitialBalance+1)
	}
}
