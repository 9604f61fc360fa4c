package client

import (
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/bulrush-network/bulrush/internal/payments/transfer"
	"github.com/bulrush-network/bulrush/internal/rpc"
	"github.com/bulrush-network/bulrush/internal/rpc/quota"
	"github.com/bulrush-network/bulrush/internal/rpc/rpctest"
)

func TestPaymentMakesNoBulkCall(t *testing.T) {
	t.Parallel()
	ledger := rpctest.NewChain(t, "test")
	handler, err := rpc.NewHandler(rpc.Config{Network: ledger.Network, Backend: ledger})
	expectNoError(t, err)
	server := httptest.NewUnstartedServer(nil)
	server.Config = handler.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if rpc.GetPathClass(request.URL.Path) == quota.ClassBulk {
			t.Errorf("the payment called %s, which has the class bulk", request.URL.Path)
		}
		handler.ServeHTTP(writer, request)
	}), nil)
	server.Start()
	t.Cleanup((&rpctest.Server{Server: server, Handler: handler}).Stop)
	client, _ := startClient(t, ledger, Config{Nodes: []string{server.URL}})
	expectResult(t, sendEqualPayment(t, client.NewWallet(GenerateKey())), StatusFinal, "")
}

func storePayload(client *Client, droppedCount int, entries []transfer.Transfer) {
	client.payloads.slots[1].Store(&provedPayload{height: 1, entries: entries, droppedCount: droppedCount})
}

func TestOutcomeIndexSelectsThePayloadEntries(t *testing.T) {
	t.Parallel()
	ledger, key := rpctest.NewChain(t, "test"), GenerateKey()
	client, _ := startClient(t, ledger, Config{}, nil)
	own := transfer.Transfer{Sender: key.GetPublicKey(), Recipient: key.GetPublicKey(), Amount: 5, Nonce: 1}
	equal, other := own, ledger.SignTransfer(0, 0, 5)
	(*Transfer)(&own).SignRandomized(ledger.Network.ChainID, key)
	(*Transfer)(&equal).SignRandomized(ledger.Network.ChainID, key)
	for name, block := range map[string]struct {
		entries      []transfer.Transfer
		droppedCount int
		status       Status
		reason       Reason
	}{
		"entries before the index are not verified": {[]transfer.Transfer{equal, other, own}, 1, StatusFinal, ""},
		"either of two entries may be executed":     {[]transfer.Transfer{other, equal, other, own}, 2, StatusUnknown, ReasonNonceConflict},
	} {
		t.Run(name, func(t *testing.T) {
			storePayload(client, block.droppedCount, block.entries)
			result := Result{ID: own.ComputeID(ledger.Network.ChainID), Status: StatusFinal, Transfer: Transfer(own), Height: 1, Index: 1}
			expectResult(t, client.VerifyOrigin(t.Context(), result, key), block.status, block.reason)
		})
	}
}
