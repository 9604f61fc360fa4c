package client

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"

	"github.com/bulrush-network/bulrush/internal/rpc/api"
	"github.com/bulrush-network/bulrush/internal/rpc/rpctest"
	bulrushv1 "github.com/bulrush-network/bulrush/proto/bulrush/v1"
	"github.com/bulrush-network/bulrush/proto/bulrush/v1/bulrushv1connect"
)

type inflatedBalanceBackend struct{ *rpctest.Chain }

func (b inflatedBalanceBackend) GetAccount(ctx context.Context, address Address) (api.Account, error) {
	account, err := b.Chain.GetAccount(ctx, address)
	account.Balance++
	return account, err
}

func TestProvedHeightDoesNotProveABalance(t *testing.T) {
	t.Parallel()
	ledger, stale := buildChain(t, 2), staleBackend{buildChain(t, 1)}
	for honestCount := 1; honestCount <= 2; honestCount++ {
		client, _ := startClient(t, ledger, Config{}, []api.Backend{inflatedBalanceBackend{ledger}, stale, stale}[:1+honestCount]...)
		client.stragglerTimeout = time.Hour
		account, err := client.Inspector.GetAccount(t.Context(), signTransfer(ledger, 0, 0, 1).Sender)
		if honestCount == 1 {
			expectInvalid(t, "a false balance at a proved height", err)
		} else if account.Balance != rpctest.InitialBalance-1 {
			t.Errorf("the account is %+v with error %v, expected the balance %d", account, err, rpctest.InitialBalance-1)
		}
		if account, err = client.GetAccount(t.Context(), signTransfer(ledger, 0, 0, 1).Sender); account.Balance != rpctest.InitialBalance-1 || account.Height != 1 {
			t.Errorf("the proved account is %+v with error %v, expected the state at height 1", account, err)
		}
	}
}

// mixedStateBackend reports the accounts of accountSource at its own height.
type mixedStateBackend struct {
	*rpctest.Chain
	accountSource *rpctest.Chain
}

func (b mixedStateBackend) GetAccount(ctx context.Context, address Address) (api.Account, error) {
	account, err := b.accountSource.GetAccount(ctx, address)
	account.Height = b.GetFinalHeight(DefaultThreshold)
	return account, err
}

func TestOldStateIsNotReportedAtALaterHeight(t *testing.T) {
	t.Parallel()
	ledger, earlier := buildChain(t, 2), buildChain(t, 1)
	client, _ := startClient(t, ledger, Config{}, mixedStateBackend{ledger, earlier}, staleBackend{earlier})
	client.stragglerTimeout = time.Hour
	for _, getAccount := range listAccountReaders(client) {
		if account, err := getAccount(t.Context(), signTransfer(ledger, 0, 0, 1).Sender); account.Height != 1 {
			t.Errorf("the account is %+v with error %v, expected the height 1", account, err)
		}
	}
}

func TestLyingNodeCannotLowerTheHeightOfABalance(t *testing.T) {
	t.Parallel()
	ledger := buildChain(t, 2)
	hostile := mixedStateBackend{buildChain(t, 1), ledger}
	for honestCount := 1; honestCount <= 2; honestCount++ {
		// With SkipProofs, as for an Inspector, the genesis comes from the nodes.
		for _, skipsProofs := range []bool{false, true} {
			client, _ := startClient(t, ledger, Config{SkipProofs: skipsProofs}, []api.Backend{hostile, ledger, ledger}[:1+honestCount]...)
			client.stragglerTimeout = time.Hour
			account, err := client.GetAccount(t.Context(), signTransfer(ledger, 0, 0, 1).Sender)
			if err != nil || account.Height != 2 {
				t.Errorf("with %d honest nodes the account is %+v with error %v, expected the height 2", honestCount, account, err)
			}
		}
	}
}

// fixedHeightService reports finalHeight at once, and responds to GetAccount after accountDelay.
type fixedHeightService struct {
	bulrushv1connect.BulrushServiceClient
	finalHeight  uint64
	accountDelay time.Duration
}

func (s fixedHeightService) GetAccount(ctx context.Context, _ *connect.Request[bulrushv1.GetAccountRequest]) (*connect.Response[bulrushv1.GetAccountResponse], error) {
	return connect.NewResponse(new(bulrushv1.GetAccountResponse)), waitForDuration(ctx, s.accountDelay)
}

func (s fixedHeightService) ReadBlocks(ctx context.Context, _ *connect.Request[bulrushv1.ReadBlocksRequest]) (*connect.Response[bulrushv1.ReadBlocksResponse], error) {
	return connect.NewResponse(&bulrushv1.ReadBlocksResponse{FinalHeight: s.finalHeight}), ctx.Err()
}

func TestHeightOfAWaitingNodeCounts(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		nodes := new(nodeSet)
		for index, service := range []fixedHeightService{{finalHeight: 1}, {finalHeight: 9, accountDelay: 2 * defaultStragglerTimeout}} {
			nodes.nodes = append(nodes.nodes, &node{index: index, getService: func() bulrushv1connect.BulrushServiceClient { return service }})
		}
		client := &Client{Inspector: &Inspector{nodes: nodes, lifetime: t.Context(), stragglerTimeout: defaultStragglerTimeout}, skipProofs: true}
		if height, err := client.GetFinalHeight(t.Context(), 0); height != 9 {
			t.Errorf("the final height is %d with error %v, expected 9", height, err)
		}
	})
}
