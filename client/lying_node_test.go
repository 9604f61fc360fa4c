package client

import (
	"context"
	"reflect"
	"testing"
	"time"

	"github.com/bulrush-network/bulrush/internal/rpc/api"
	"github.com/bulrush-network/bulrush/internal/rpc/rpctest"
	bulrushv1 "github.com/bulrush-network/bulrush/proto/bulrush/v1"
	"github.com/bulrush-network/bulrush/proto/bulrush/v1/bulrushv1connect"
)

func listAccountReaders(client *Client) []func(context.Context, Address) (Account, error) {
	return []func(context.Context, Address) (Account, error){client.Inspector.GetAccount, client.GetAccount}
}

func TestOneHonestNodeOfTwoProvesABalance(t *testing.T) {
	t.Parallel()
	ledger := buildChain(t, 3)
	for name, changeAccount := range map[string]func(*api.Account){
		"a false balance":      func(account *api.Account) { account.Balance++ },
		"a false absence":      func(account *api.Account) { *account = api.Account{Height: account.Height} },
		"a false older state":  func(account *api.Account) { account.Balance, account.Height = 1, 1 },
		"the genesis state":    func(account *api.Account) { *account = api.Account{Exists: true, Balance: rpctest.InitialBalance} },
		"an unprovable height": func(account *api.Account) { account.Balance, account.Height = 1, 1<<40 },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			client, _ := startClient(t, ledger, Config{}, &changedAccountBackend{Chain: ledger, changeAccount: changeAccount}, nil)
			client.stragglerTimeout = time.Hour
			account, err := client.GetAccount(t.Context(), signTransfer(ledger, 0, 0, 1).Sender)
			if expected := (Account{true, rpctest.InitialBalance - 3, 3, 3}); account != expected {
				t.Errorf("the account is %+v with error %v, expected %+v", account, err, expected)
			}
		})
	}
}

func TestOneHonestNodeOfTwoProvesHistoryTotals(t *testing.T) {
	t.Parallel()
	ledger := buildChain(t, 3)
	client, _ := startClient(t, ledger, Config{}, inflatedBalanceBackend{ledger}, nil)
	client.stragglerTimeout = time.Hour
	expectNoError(t, client.VerifyHistoryTotals(t.Context(), NewHistoryTotals(Address{1}), 3))
}

func TestOneArchiveOfTwoCannotLowerTheEndOfAHistory(t *testing.T) {
	t.Parallel()
	ledger := buildChain(t, 3)
	for _, response := range []*bulrushv1.ListAccountTransfersResponse{{FinalHeight: 1}, {Next: &bulrushv1.Position{Height: 2}}} {
		url := serveFixedResponse(t, ledger, bulrushv1connect.BulrushServiceListAccountTransfersProcedure, response)
		client, _ := startClient(t, ledger, Config{Nodes: []string{url}}, nil)
		client.stragglerTimeout = time.Hour
		if page, err := client.ListAccountTransfers(t.Context(), HistoryRequest{Address: Address{1}}); page.FinalHeight != 3 || page.Next != nil {
			t.Errorf("the page is %+v with error %v, expected one that ends at height 3", page, err)
		}
	}
}

func TestBlocksSupplyTheEntriesThatTheLongerPageOmits(t *testing.T) {
	t.Parallel()
	ledger := buildChain(t, 3)
	address := signTransfer(ledger, 1, 0, 1).Sender
	honest, _ := startClient(t, ledger, Config{}, nil)
	expected, err := honest.ListAccountTransfers(t.Context(), HistoryRequest{Address: address})
	expectNoError(t, err)
	url := serveFixedResponse(t, ledger, bulrushv1connect.BulrushServiceListAccountTransfersProcedure, &bulrushv1.ListAccountTransfersResponse{FinalHeight: 3})
	client, _ := startClient(t, ledger, Config{Nodes: []string{url}}, buildChain(t, 0))
	client.stragglerTimeout = time.Hour
	for _, limit := range []int{3, api.DefaultHistoryLimit} {
		var entries []HistoryEntry
		for next := new(Position); next != nil; {
			page, err := client.ListAccountTransfers(t.Context(), HistoryRequest{Address: address, From: *next, Limit: limit})
			if err != nil || len(page.Entries) > limit {
				t.Fatalf("the page is %+v with error %v, expected at most %d entries", page, err, limit)
			}
			entries, next = append(entries, page.Entries...), page.Next
		}
		if len(entries) == 0 || !reflect.DeepEqual(entries, expected.Entries) {
			t.Errorf("with the limit %d the entries are %+v, expected %+v", limit, entries, expected.Entries)
		}
	}
}

func TestOneNodeCannotHideEvidence(t *testing.T) {
	t.Parallel()
	ledger := buildChain(t, 1)
	url := serveFixedResponse(t, ledger, bulrushv1connect.BulrushServiceListEvidenceProcedure, &bulrushv1.ListEvidenceResponse{})
	client, _ := startClient(t, ledger, Config{Nodes: []string{url}}, nil, nil)
	client.stragglerTimeout = time.Hour
	preferFirstNode(client)
	if records, err := client.ListEvidence(t.Context()); len(records) != 1 {
		t.Errorf("the list has %d records with error %v, expected 1", len(records), err)
	}
}

func TestOmittedFailedIncomingTransferFailsVerification(t *testing.T) {
	t.Parallel()
	ledger := rpctest.NewChain(t, "test")
	overdraft := ledger.SignTransfer(0, 0, 2*rpctest.InitialBalance)
	ledger.Order(overdraft)
	client, _ := startClient(t, ledger, Config{}, nil)
	totals := NewHistoryTotals(overdraft.Recipient)
	expectInvalid(t, "an empty history", client.VerifyHistory(t.Context(), totals, 1))
	page, err := client.ListAccountTransfers(t.Context(), HistoryRequest{Address: overdraft.Recipient})
	expectNoError(t, err)
	totals.AddEntries(page.Entries)
	expectNoError(t, client.VerifyHistory(t.Context(), totals, 1))
}
