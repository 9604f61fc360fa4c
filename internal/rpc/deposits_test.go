package rpc_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/bulrush-network/bulrush/internal/rpc"
	"github.com/bulrush-network/bulrush/internal/rpc/api"
	"github.com/bulrush-network/bulrush/internal/rpc/rpctest"
)

func TestAddressListsHaveTheirDocumentedLimits(t *testing.T) {
	ledger := rpctest.NewChain(t, "test")
	signed := ledger.SignTransfer(0, 0, 4321)
	ledger.Order(signed)
	server := ledger.StartServer(t, rpc.Config{})
	for _, test := range []struct {
		method       string
		addressCount int
		expected     string
	}{
		{"ReadDeposits", api.MaxDepositAddresses, `"4321"`}, {"ReadDeposits", api.MaxDepositAddresses + 1, "expected 1 to 10000"},
		{"ReadDeposits", 2 * api.MaxDepositAddresses, "too many elements"}, {"ReadDeposits", 0, "expected 1 to 10000"},
		{"FindAccounts", api.MaxAccountQueryCount, `"1004321"`}, {"FindAccounts", api.MaxAccountQueryCount + 1, "expected 1 to 256"},
	} {
		addresses := strings.TrimSuffix(strings.Repeat(fmt.Sprintf(`"%s",`, signed.Recipient), test.addressCount), ",")
		expectContains(t, postJSON(t, server, test.method, `{"addresses":[`+addresses+`]}`), test.expected)
	}
}
