package client

import (
	"context"
	"errors"
	"reflect"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/bulrush-network/bulrush/internal/rpc/api"
	"github.com/bulrush-network/bulrush/internal/rpc/rpctest"
	bulrushv1 "github.com/bulrush-network/bulrush/proto/bulrush/v1"
	"github.com/bulrush-network/bulrush/proto/bulrush/v1/bulrushv1connect"
)

// failingProofBackend fails its first failureCount requests for a commit chain.
type failingProofBackend struct {
	*rpctest.Chain
	failureCount int64
	callCount    atomic.Int64
}

func (b *failingProofBackend) WaitForCommitChain(ctx context.Context, height Height, threshold Percent, acceptsSummit bool) (*api.CommitChain, error) {
	if b.callCount.Add(1) <= b.failureCount {
		return nil, &api.UnavailableError{Reason: api.ReasonTimeout}
	}
	return b.Chain.WaitForCommitChain(ctx, height, threshold, acceptsSummit)
}

func TestFailedProofRequestDoesNotSelectAnOlderReport(t *testing.T) {
	t.Parallel()
	ledger := buildChain(t, 3)
	address := signTransfer(ledger, 0, 0, 1).Sender
	for name, readHeight := range map[string]func(context.Context, *Client) (Height, error){
		"account": func(ctx context.Context, client *Client) (Height, error) {
			account, err := client.GetAccount(ctx, address)
			return account.Height, err
		},
		"final height": func(ctx context.Context, client *Client) (Height, error) { return client.GetFinalHeight(ctx, 0) },
		"history": func(ctx context.Context, client *Client) (Height, error) {
			page, err := client.ListAccountTransfers(ctx, HistoryRequest{Address: address, From: Position{Height: 3}})
			return page.FinalHeight, err
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			current := &failingProofBackend{Chain: ledger, failureCount: 2}
			client, _ := startClient(t, ledger, Config{}, current, &failingProofBackend{Chain: buildChain(t, 0), failureCount: 1 << 30})
			client.stragglerTimeout = time.Hour
			if height, err := readHeight(t.Context(), client); height != 3 || current.callCount.Load() <= current.failureCount {
				t.Errorf("the height is %d with error %v after %d proof requests, expected 3 after more than 2", height, err, current.callCount.Load())
			}
		})
	}
}

func TestStaleReportDoesNotReplaceAnUnprovedOne(t *testing.T) {
	t.Parallel()
	ledger := buildChain(t, 3)
	client, _ := startClient(t, ledger, Config{}, &failingProofBackend{Chain: ledger, failureCount: 1 << 30}, staleBackend{buildChain(t, 1)})
	client.stragglerTimeout = time.Hour
	if account, err := client.GetAccount(t.Context(), signTransfer(ledger, 0, 0, 1).Sender); !errors.Is(err, errNoCertificate) {
		t.Errorf("the account is %+v with error %v, expected errNoCertificate", account, err)
	}
}

// blockedAccountBackend never responds to GetAccount.
type blockedAccountBackend struct {
	*rpctest.Chain
	callCount atomic.Int64
}

func (b *blockedAccountBackend) GetAccount(ctx context.Context, _ Address) (api.Account, error) {
	b.callCount.Add(1)
	<-ctx.Done()
	return api.Account{}, ctx.Err()
}

func (b *blockedAccountBackend) ListAccountTransfers(ctx context.Context, request api.HistoryRequest) (api.HistoryPage, error) {
	_, err := b.GetAccount(ctx, request.Address)
	return api.HistoryPage{}, err
}

// dependentAccountBackend responds to GetAccount only after blocked has received a call.
// Otherwise stragglerTimeout could cancel that call before it arrives.
type dependentAccountBackend struct {
	staleBackend
	blocked *blockedAccountBackend
}

func (b dependentAccountBackend) GetAccount(ctx context.Context, address Address) (api.Account, error) {
	for b.blocked.callCount.Load() == 0 && ctx.Err() == nil {
		time.Sleep(time.Millisecond)
	}
	return b.staleBackend.GetAccount(ctx, address)
}

func TestUnresponsiveNodeDoesNotExhaustTheAccountDeadline(t *testing.T) {
	t.Parallel()
	ledger := buildChain(t, 3)
	blocked := &blockedAccountBackend{Chain: ledger}
	client, _ := startClient(t, ledger, Config{}, dependentAccountBackend{staleBackend{ledger}, blocked}, blocked)
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	if account, err := client.GetAccount(ctx, signTransfer(ledger, 0, 0, 1).Sender); err != nil || account.Height != 3 || blocked.callCount.Load() == 0 {
		t.Errorf("the account is %+v with error %v after %d blocked calls, expected height 3 after at least 1", account, err, blocked.callCount.Load())
	}
}

func TestShortDeadlineDoesNotSelectAStaleReport(t *testing.T) {
	t.Parallel()
	ledger, stale := buildChain(t, 3), staleBackend{buildChain(t, 1)}
	address := signTransfer(ledger, 0, 0, 1).Sender
	readProved := func(ctx context.Context, client *Client) (any, error) { return client.GetAccount(ctx, address) }
	readUnproved := func(ctx context.Context, client *Client) (any, error) {
		return client.Inspector.GetAccount(ctx, address)
	}
	for name, test := range map[string]struct {
		readState        func(context.Context, *Client) (any, error)
		staleCount       int
		stragglerTimeout time.Duration
	}{
		"proved account":                  {readProved, 1, time.Second},
		"unproved account of one node":    {readUnproved, 1, time.Hour},
		"unproved account of equal nodes": {readUnproved, 2, time.Hour},
		"history": {func(ctx context.Context, client *Client) (any, error) {
			return client.ListAccountTransfers(ctx, HistoryRequest{Address: GenerateKey().GetPublicKey()})
		}, 1, time.Hour},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			backends := []api.Backend{&blockedAccountBackend{Chain: ledger}, stale, stale}
			client, _ := startClient(t, ledger, Config{}, backends[:1+test.staleCount]...)
			client.stragglerTimeout = test.stragglerTimeout
			ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
			defer cancel()
			if state, err := test.readState(ctx, client); !errors.Is(err, context.DeadlineExceeded) {
				t.Errorf("the state is %+v with error %v, expected context.DeadlineExceeded", state, err)
			}
		})
	}
}

func TestLongestHistoryPageCannotOmitItsFirstEntries(t *testing.T) {
	t.Parallel()
	ledger, lagging := buildChain(t, 3), buildChain(t, 0)
	request := HistoryRequest{Address: signTransfer(ledger, 1, 0, 1).Sender}
	honest, _ := startClient(t, ledger, Config{}, nil)
	expected, err := honest.ListAccountTransfers(t.Context(), request)
	expectNoError(t, err)
	response, err := findNode(honest, 0).getService().ListAccountTransfers(t.Context(),
		connect.NewRequest(&bulrushv1.ListAccountTransfersRequest{Address: request.Address.String(), WithPath: true}))
	expectNoError(t, err)
	response.Msg.Entries = response.Msg.GetEntries()[1:]
	url := serveFixedResponse(t, ledger, bulrushv1connect.BulrushServiceListAccountTransfersProcedure, response.Msg)
	for _, backends := range [][]api.Backend{{lagging}, {lagging, lagging}} {
		client, _ := startClient(t, ledger, Config{Nodes: []string{url}}, backends...)
		client.stragglerTimeout = time.Hour
		if page, err := client.ListAccountTransfers(t.Context(), request); !reflect.DeepEqual(page.Entries, expected.Entries) {
			t.Errorf("with %d honest archives the page has %d entries with error %v, expected %d", len(backends), len(page.Entries), err, len(expected.Entries))
		}
	}
}

// partitionedBackend has no quorum, and reports every transfer as pending.
type partitionedBackend struct{ staleBackend }

func (partitionedBackend) GetStatus() api.NodeStatus { return api.NodeStatus{State: "no_quorum"} }

func (partitionedBackend) LookupTransfer(_ context.Context, id Hash, _ Percent, _ bool) (api.Result, error) {
	return api.Result{ID: id, Status: api.StatusUnknown, Reason: api.ReasonPending}, nil
}

func TestProofOfAPendingTransferIsUnavailableWithoutAQuorum(t *testing.T) {
	t.Parallel()
	ledger := buildChain(t, 1)
	client, _ := startClient(t, ledger, Config{}, partitionedBackend{staleBackend{ledger}})
	if _, _, err := client.GetProof(t.Context(), Hash{1}, 0); err == nil || errors.Is(err, ErrNotFound) {
		t.Errorf("the error is %v, expected one other than ErrNotFound", err)
	}
}
