package client

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/bulrush-network/bulrush/internal/rpc/api"
	"github.com/bulrush-network/bulrush/internal/rpc/rpctest"
	bulrushv1 "github.com/bulrush-network/bulrush/proto/bulrush/v1"
	"github.com/bulrush-network/bulrush/proto/bulrush/v1/bulrushv1connect"
)

// runCases runs test for each case, as a subtest in virtual time.
func runCases[Case any](t *testing.T, cases map[string]Case, test func(*testing.T, Case)) {
	t.Helper()
	for name, current := range cases {
		t.Run(name, func(t *testing.T) { runInVirtualTime(t, func(t *testing.T) { test(t, current) }) })
	}
}

func getTestAddress(index int) Address { return rpctest.DeriveKey("account", index).GetPublicKey() }

// extendChain appends blockCount blocks like those of buildChain, and returns the chain before them.
func extendChain(ledger *rpctest.Chain, blockCount int) (earlier *rpctest.Chain) {
	earlier = ledger.Clone()
	for range blockCount {
		paymentID := uint64(ledger.GetFinalHeight(DefaultThreshold))
		ledger.Order(ledger.SignTransfer(0, paymentID, 1), ledger.SignTransfer(1, paymentID, 1))
	}
	return earlier
}

// responseChanges falsifies the responses of one node, and counts those that it has changed.
type responseChanges struct {
	bulrushv1connect.BulrushServiceClient
	changeAccount func(*bulrushv1.GetAccountResponse)
	changeProofs  func(*bulrushv1.GetAccountProofsResponse)
	changePage    func(*bulrushv1.ListAccountTransfersResponse)
	changedCount  atomic.Int64
}

func applyChange[Message any](c *responseChanges, change func(*Message), response *connect.Response[Message], err error) (*connect.Response[Message], error) {
	if change != nil && err == nil {
		c.changedCount.Add(1)
		change(response.Msg)
	}
	return response, err
}

func (c *responseChanges) GetAccount(ctx context.Context, request *connect.Request[bulrushv1.GetAccountRequest]) (*connect.Response[bulrushv1.GetAccountResponse], error) {
	response, err := c.BulrushServiceClient.GetAccount(ctx, request)
	return applyChange(c, c.changeAccount, response, err)
}

func (c *responseChanges) GetAccountProofs(ctx context.Context, request *connect.Request[bulrushv1.GetAccountProofsRequest]) (*connect.Response[bulrushv1.GetAccountProofsResponse], error) {
	response, err := c.BulrushServiceClient.GetAccountProofs(ctx, request)
	return applyChange(c, c.changeProofs, response, err)
}

func (c *responseChanges) ListAccountTransfers(ctx context.Context, request *connect.Request[bulrushv1.ListAccountTransfersRequest]) (*connect.Response[bulrushv1.ListAccountTransfersResponse], error) {
	response, err := c.BulrushServiceClient.ListAccountTransfers(ctx, request)
	return applyChange(c, c.changePage, response, err)
}

// falsifyNode applies changes to the responses of Config.Nodes[index]. The test fails unless one takes effect.
func falsifyNode(t *testing.T, client *Client, index int, changes *responseChanges) {
	target := findNode(client, index)
	changes.BulrushServiceClient, target.getService = target.getService(), func() bulrushv1connect.BulrushServiceClient { return changes }
	t.Cleanup(func() {
		if changes.changedCount.Load() == 0 {
			t.Errorf("node %d gave no false response", index)
		}
	})
}

// balanceNodes replaces the nodes of client by one URL that passes each call to the next of them, beginning with Config.Nodes[firstIndex].
func balanceNodes(client *Client, firstIndex int) {
	services := make([]bulrushv1connect.BulrushServiceClient, len(client.nodes.nodes))
	for _, member := range client.nodes.nodes {
		services[member.index] = member.getService()
	}
	var callCount atomic.Int64
	client.nodes.nodes = client.nodes.nodes[:1]
	client.nodes.nodes[0].getService = func() bulrushv1connect.BulrushServiceClient {
		return services[(firstIndex+int(callCount.Add(1))-1)%len(services)]
	}
}

// staleBackend has no quorum.
type staleBackend struct{ *rpctest.Chain }

func (staleBackend) WaitForNewBlocks(context.Context) error {
	return &api.UnavailableError{Reason: api.ReasonNoQuorum}
}

func (staleBackend) WaitForHeightStatus(context.Context, Percent) (api.HeightStatus, error) {
	return api.HeightStale, nil
}

// slowReadBackend responds to the reads of accounts and histories after delay.
type slowReadBackend struct {
	*rpctest.Chain
	delay time.Duration
}

func (b slowReadBackend) ProveAccount(ctx context.Context, address Address) (api.AccountProof, error) {
	if err := waitForDuration(ctx, b.delay); err != nil {
		return api.AccountProof{}, err
	}
	return b.Chain.ProveAccount(ctx, address)
}

func (b slowReadBackend) ListAccountTransfers(ctx context.Context, request api.HistoryRequest) (api.HistoryPage, error) {
	if err := waitForDuration(ctx, b.delay); err != nil {
		return api.HistoryPage{}, err
	}
	return b.Chain.ListAccountTransfers(ctx, request)
}

func collectHistory(ctx context.Context, client *Client, selected HistoryRange) (entries []HistoryEntry, _ error) {
	for entry, err := range client.StreamHistory(ctx, selected) {
		if err != nil {
			return entries, err
		}
		entries = append(entries, entry)
	}
	return entries, nil
}
