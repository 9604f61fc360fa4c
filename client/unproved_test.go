package client

import (
	"context"
	"errors"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/bulrush-network/bulrush/internal/rpc/api"
	"github.com/bulrush-network/bulrush/internal/rpc/rpctest"
	bulrushv1 "github.com/bulrush-network/bulrush/proto/bulrush/v1"
	"github.com/bulrush-network/bulrush/proto/bulrush/v1/bulrushv1connect"
)

// staleBackend has no quorum.
type staleBackend struct{ *rpctest.Chain }

func (staleBackend) WaitForNewBlocks(context.Context) error {
	return &api.UnavailableError{Reason: api.ReasonNoQuorum}
}

func (staleBackend) WaitForHeightStatus(context.Context, Percent) (api.HeightStatus, error) {
	return api.HeightStale, nil
}

func TestCurrentNodeOutweighsStaleOnesOnlyWithAProof(t *testing.T) {
	t.Parallel()
	ledger, stale := buildChain(t, 2), staleBackend{buildChain(t, 1)}
	sender := signTransfer(ledger, 0, 0, 1).Sender
	client, _ := startClient(t, ledger, Config{}, stale, stale, nil)
	client.stragglerTimeout = time.Hour
	for _, getAccount := range listAccountReaders(client) {
		if account, err := getAccount(t.Context(), sender); account.Nonce != 2 {
			t.Errorf("the account is %+v with error %v, expected the current nonce 2", account, err)
		}
	}
	url := serveFixedResponse(t, ledger, bulrushv1connect.BulrushServiceGetAccountProcedure, &bulrushv1.GetAccountResponse{Height: 9, IsCurrent: true})
	client, _ = startClient(t, ledger, Config{Nodes: []string{url}}, stale, stale)
	previous := []accountResponse{{source: findNode(client, 1)}, {source: findNode(client, 2)}}
	if responses := client.refreshAccounts(t.Context(), sender, previous, haveEqualStates); len(responses) != 2 {
		t.Errorf("the responses are %+v, expected those of the stale nodes", responses)
	}
}

func TestTwoDifferentBalancesMustMatchTheBlocksBetweenThem(t *testing.T) {
	t.Parallel()
	ledger := buildChain(t, 3)
	address := signTransfer(ledger, 0, 0, 1).Recipient
	url := serveFixedResponse(t, ledger, bulrushv1connect.BulrushServiceGetAccountProcedure, &bulrushv1.GetAccountResponse{Height: 2, IsCurrent: true})
	for _, honestHeight := range []uint64{1, 3} {
		client, _ := startClient(t, ledger, Config{Nodes: []string{url}}, buildChain(t, honestHeight))
		client.stragglerTimeout = time.Hour
		_, err := client.Inspector.GetAccount(t.Context(), address)
		expectInvalid(t, "a false balance at another height", err)
		account, err := client.GetAccount(t.Context(), address)
		if expected := (Account{true, rpctest.InitialBalance, honestHeight, Height(honestHeight)}); account != expected {
			t.Errorf("the account is %+v with error %v, expected %+v", account, err, expected)
		}
	}
	client, _ := startClient(t, ledger, Config{}, nil)
	buildResponse := func(height Height) accountResponse {
		return accountResponse{source: findNode(client, 0), value: accountReport{Account: Account{true, rpctest.InitialBalance, uint64(height), height}}}
	}
	expectNoError(t, client.verifyStateChange(t.Context(), address, buildResponse(1), buildResponse(3)))
}

func TestOneArchiveOfTwoCannotEndAHistory(t *testing.T) {
	t.Parallel()
	ledger := buildChain(t, 1)
	for _, response := range []*bulrushv1.ListAccountTransfersResponse{{FinalHeight: 1 << 50}, {Next: &bulrushv1.Position{Height: 1 << 50}}} {
		url := serveFixedResponse(t, ledger, bulrushv1connect.BulrushServiceListAccountTransfersProcedure, response)
		client, _ := startClient(t, ledger, Config{Nodes: []string{url}}, nil)
		client.stragglerTimeout = time.Hour
		if page, err := client.ListAccountTransfers(t.Context(), HistoryRequest{Address: Address{1}}); page.FinalHeight != 1 || page.Next != nil {
			t.Errorf("the page is %+v with error %v, expected one that ends at height 1", page, err)
		}
	}
}

func TestLyingNodeCannotLowerTheFinalHeightInAStall(t *testing.T) {
	t.Parallel()
	ledger := buildChain(t, 3)
	client, _ := startClient(t, ledger, Config{}, staleBackend{ledger}, buildChain(t, 0))
	client.stragglerTimeout = time.Hour
	if height, err := client.GetFinalHeight(t.Context(), 0); height != 3 {
		t.Errorf("the final height is %d with error %v, expected 3", height, err)
	}
}

type hungService struct {
	bulrushv1connect.BulrushServiceClient
}

func (hungService) GetAccount(ctx context.Context, _ *connect.Request[bulrushv1.GetAccountRequest]) (*connect.Response[bulrushv1.GetAccountResponse], error) {
	<-ctx.Done()
	return nil, ctx.Err()
}

type archiveWithGapBackend struct{ prunedBackend }

func (archiveWithGapBackend) GetStatus() api.NodeStatus {
	return api.NodeStatus{State: "observing", IsArchive: true, EarliestHeight: 100}
}

func TestArchiveWithAGapDoesNotConfirmNotFound(t *testing.T) {
	t.Parallel()
	ledger := buildChain(t, 1)
	pruned, signed := prunedBackend{ledger}, signTransfer(ledger, 0, 0, 1)
	client, servers := startClient(t, ledger, Config{}, nil, archiveWithGapBackend{pruned}, pruned, pruned)
	client.stragglerTimeout = time.Hour
	servers[0].Stop()
	if _, err := client.LookupTransfer(t.Context(), signed.ComputeID(ledger.Network.ChainID), 0); !errors.Is(err, errUnconfirmed) {
		t.Errorf("the error is %v, expected errUnconfirmed", err)
	}
}
