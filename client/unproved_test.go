package client

import (
	"context"
	"errors"
	"net/http"
	"sync/atomic"
	"testing"
	"testing/synctest"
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

func TestSharedNonceQueryOfAnExternalSignerEnds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		getService := func() bulrushv1connect.BulrushServiceClient {
			return hungService{blockService{getLastHeight: func(ctx context.Context, _ Height) (Height, error) { return 0, ctx.Err() }}}
		}
		nodes := &nodeSet{nodes: []*node{{getService: getService}, {index: 1, getService: getService}}}
		wallet := &Wallet{client: &Client{Inspector: &Inspector{nodes: nodes, lifetime: t.Context()}}}
		ctx, cancel := context.WithTimeout(t.Context(), 3*nonceTimeout)
		defer cancel()
		if _, err := wallet.readNonce(ctx, Address{}); err == nil || ctx.Err() != nil {
			t.Errorf("the error is %v and the context's is %v, expected the query's own timeout", err, ctx.Err())
		}
	})
}

func TestOutdatedNodesFailAtOnceAndAreNotAvoided(t *testing.T) {
	t.Parallel()
	ledger := buildChain(t, 1)
	outdated := &tamperingBackend{Chain: ledger, changeBlock: func(block *api.Block) error {
		block.Header = nil
		return nil
	}}
	client, _ := startClient(t, ledger, Config{}, outdated, outdated)
	ctx, cancel := context.WithTimeout(t.Context(), DefaultTimeout)
	defer cancel()
	if _, err := collectBlocks(ctx, client, BlockRange{To: 1}); !errors.Is(err, errNodeOutdated) || ctx.Err() != nil || client.GetStats().AvoidedNodeCount != 0 {
		t.Errorf("the error is %v with %+v, expected errNodeOutdated before the timeout, and no avoided node", err, client.GetStats())
	}
	url := serveFixedResponse(t, ledger, bulrushv1connect.BulrushServiceGetAccountProcedure, &bulrushv1.GetAccountResponse{Exists: true})
	client, _ = startClient(t, ledger, Config{Nodes: []string{url}})
	if _, err := client.GetNonce(t.Context(), Address{1}); !errors.Is(err, errNodeOutdated) {
		t.Errorf("the error of GetNonce is %v, expected errNodeOutdated", err)
	}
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
	servers[0].StopAndReservePort(t)
	if _, err := client.LookupTransfer(t.Context(), signed.ComputeID(ledger.Network.ChainID), 0); !errors.Is(err, errUnconfirmed) {
		t.Errorf("the error is %v, expected errUnconfirmed", err)
	}
}

func TestNoSecondFaucetIsCalledAfterABrokenConnection(t *testing.T) {
	t.Parallel()
	ledger := buildChain(t, 1)
	var callCount atomic.Int64
	var urls []string
	for range 2 {
		urls = append(urls, startMockServer(t, ledger, bulrushv1connect.BulrushServiceRequestFundsProcedure, http.HandlerFunc(func(http.ResponseWriter, *http.Request) {
			callCount.Add(1)
			panic(http.ErrAbortHandler)
		})))
	}
	client, _ := startClient(t, ledger, Config{Nodes: urls})
	if _, result, err := client.RequestFunds(t.Context(), GenerateKey().GetPublicKey()); result.Status != StatusUnknown || callCount.Load() != 1 {
		t.Errorf("the result is %+v with error %v after %d calls, expected unknown after 1", result, err, callCount.Load())
	}
}

func TestOneOfTwoSignaturesInABlockOwnsTheID(t *testing.T) {
	t.Parallel()
	ledger, key := rpctest.NewChain(t, "test"), GenerateKey()
	client, _ := startClient(t, ledger, Config{}, nil)
	ordered := ledger.SignTransfer(0, 0, 5)
	ordered.Sender = key.GetPublicKey()
	dropped := ordered
	(*Transfer)(&ordered).SignRandomized(ledger.Network.ChainID, key)
	(*Transfer)(&dropped).SignRandomized(ledger.Network.ChainID, key)
	ledger.Order(ledger.SignTransfer(0, 0, 5), ordered, dropped)
	expectResult(t, client.NewWallet(key).Submit(t.Context(), Transfer(dropped), SubmitOptions{}), StatusRefused, ReasonStaleNonce)
	expectResult(t, client.NewWallet(key).Submit(t.Context(), Transfer(ordered), SubmitOptions{}), StatusFinal, "")
	(*Transfer)(&dropped).Sign(ledger.Network.ChainID, key)
	external := client.NewWallet(&remoteSigner{Signer: key, signingKey: key})
	expectResult(t, external.Submit(t.Context(), Transfer(dropped), SubmitOptions{}), StatusUnknown, ReasonNonceConflict)
}
