package client

import (
	"context"
	"errors"
	"math/rand/v2"
	"reflect"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/bulrush-network/bulrush/internal/payments/transfer"
	"github.com/bulrush-network/bulrush/internal/rpc/api"
	"github.com/bulrush-network/bulrush/internal/rpc/rpctest"
	bulrushv1 "github.com/bulrush-network/bulrush/proto/bulrush/v1"
	"github.com/bulrush-network/bulrush/proto/bulrush/v1/bulrushv1connect"
)

type depositResponse = bulrushv1.ReadDepositsResponse

// collectDeposits reads up to the end of ledger, and starts a new stream after each page.
func collectDeposits(t *testing.T, client *Client, ledger *rpctest.Chain, addresses ...Address) (deposits []HistoryEntry, _ error) {
	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Minute)
	defer cancel()
	for selected := (DepositRange{Addresses: addresses}); selected.From.Height <= ledger.GetFinalHeight(1); {
		for page, err := range client.StreamDeposits(ctx, selected) {
			if err != nil {
				return deposits, err
			}
			deposits, selected.From = append(deposits, page.Deposits...), page.Next
			break
		}
	}
	return deposits, nil
}

func deriveDeposits(t *testing.T, ledger *rpctest.Chain, addresses ...Address) (deposits []HistoryEntry) {
	honest, _ := startClient(t, ledger, Config{}, nil)
	blocks, err := collectBlocks(t.Context(), honest, BlockRange{To: ledger.GetFinalHeight(1), WithTransfers: true})
	expectNoError(t, err)
	for _, block := range blocks {
		for index, entry := range block.Entries {
			if signed := entry.Transfer; entry.Outcome == Applied && signed.Sender != signed.Recipient && slices.Contains(addresses, signed.Recipient) {
				deposits = append(deposits, HistoryEntry{Entry: entry, Position: Position{Height: block.Commit.Height, Index: uint32(index)}, Time: block.Time, Fee: block.Fee})
			}
		}
	}
	return deposits
}

func TestDepositsMatchTheBlocks(t *testing.T) {
	runCases(t, testChains, func(t *testing.T, createChain func(*testing.T) *rpctest.Chain) {
		ledger, addresses := createChain(t), make([]Address, api.MaxDepositAddresses)
		addresses[0], addresses[len(addresses)-1] = getTestAddress(1), getTestAddress(3)
		appendRandomBlocks(ledger, rand.New(rand.NewPCG(5, 6)), 40, func() {})
		var largeBlock []transfer.Transfer
		for paymentID := range uint64(api.MaxHistoryLimit + 1) {
			largeBlock = append(largeBlock, ledger.SignTransfer(0, paymentID, 1))
		}
		ledger.Order(largeBlock...)
		expected := deriveDeposits(t, ledger, addresses...)
		for _, skipsProofs := range []bool{false, true} {
			client, _ := startClient(t, ledger, Config{SkipProofs: skipsProofs}, nil)
			if deposits, err := collectDeposits(t, client, ledger, addresses...); err != nil || !reflect.DeepEqual(deposits, expected) {
				t.Errorf("with SkipProofs %t there are %d deposits with error %v, expected %d", skipsProofs, len(deposits), err, len(expected))
			}
		}
	})
}

// depositChanges falsifies the pages of one node.
type depositChanges struct {
	bulrushv1connect.BulrushServiceClient
	change       func(*depositResponse)
	changedCount *atomic.Int64
}

func (c depositChanges) ReadDeposits(ctx context.Context, request *connect.Request[bulrushv1.ReadDepositsRequest]) (*connect.Response[depositResponse], error) {
	response, err := c.BulrushServiceClient.ReadDeposits(ctx, request)
	if err == nil && len(response.Msg.GetEntries()) > 1 {
		c.changedCount.Add(1)
		c.change(response.Msg)
	}
	return response, err
}

func TestTwoNodesCannotFalsifyDeposits(t *testing.T) {
	runCases(t, map[string]func(*depositResponse){
		"omitted":      func(page *depositResponse) { page.Entries = page.GetEntries()[1:] },
		"skipped":      func(page *depositResponse) { page.Entries, page.Next = nil, &bulrushv1.Position{Height: 1 << 50} },
		"repeated":     func(page *depositResponse) { page.Entries = append(page.Entries, page.GetEntries()...) },
		"reordered":    func(page *depositResponse) { slices.Reverse(page.GetEntries()) },
		"amount":       func(page *depositResponse) { page.Entries[0].Entry.Transfer.Amount++ },
		"time":         func(page *depositResponse) { page.Entries[0].BlockTimeMs++ },
		"false height": func(page *depositResponse) { page.Entries[0].Height = 1 << 40 },
		"fees":         func(page *depositResponse) { page.Entries[0].CollectedFees = 1 },
		"no progress":  func(page *depositResponse) { page.Next = nil },
		"short page":   func(page *depositResponse) { page.Next = &bulrushv1.Position{Height: page.GetEntries()[1].GetHeight()} },
	}, func(t *testing.T, change func(*depositResponse)) {
		ledger, changedCount := buildChain(t, 4), new(atomic.Int64)
		client, _ := startClient(t, ledger, Config{}, make([]api.Backend, 5)...)
		for _, member := range client.nodes.nodes {
			if changes := (depositChanges{member.getService(), change, changedCount}); member.index < 2 {
				member.getService = func() bulrushv1connect.BulrushServiceClient { return changes }
			} else {
				member.pauseRequests(time.Hour) // The honest nodes are called last.
			}
		}
		deposits, err := collectDeposits(t, client, ledger, getTestAddress(1))
		if expected := deriveDeposits(t, ledger, getTestAddress(1)); err != nil || !reflect.DeepEqual(deposits, expected) || changedCount.Load() < 2 {
			t.Errorf("after %d false pages there are %d deposits with error %v, expected %d", changedCount.Load(), len(deposits), err, len(expected))
		}
	})
}

func TestDepositsNeedMostOfTheNodesThatHoldTheBlocks(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		ledger := buildChain(t, 2)
		pruned := &tamperingBackend{Chain: ledger, changeBlock: func(*api.Block) error { return &api.PrunedError{EarliestHeight: 7} }}
		client, servers := startClient(t, ledger, Config{}, nil, nil, nil, pruned, pruned)
		for stoppedCount, expectedCount := range []int{2, 2, 0} {
			deposits, err := collectDeposits(t, client, ledger, getTestAddress(1))
			if len(deposits) != expectedCount || errors.Is(err, context.DeadlineExceeded) != (expectedCount == 0) {
				t.Errorf("with %d of 3 archives stopped there are %d deposits with error %v, expected %d", stoppedCount, len(deposits), err, expectedCount)
			}
			servers[stoppedCount].Stop()
		}
		client, _ = startClient(t, ledger, Config{}, nil, pruned, pruned, pruned)
		if deposits, err := collectDeposits(t, client, ledger, getTestAddress(1)); len(deposits) != 2 {
			t.Errorf("the only archive gave %d deposits with error %v, expected 2", len(deposits), err)
		}
		client, _ = startClient(t, ledger, Config{}, pruned, pruned)
		if _, err := collectDeposits(t, client, ledger, getTestAddress(1)); !errors.As(err, new(*PrunedError)) {
			t.Errorf("the error without an archive is %v, expected a PrunedError", err)
		}
		if _, err := collectDeposits(t, client, ledger); err == nil || errors.Is(err, context.DeadlineExceeded) {
			t.Errorf("the error without an address is %v, expected one at once", err)
		}
	})
}

func TestDepositArrivesAtOnce(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		ledger, dueAt := buildChain(t, 1), time.Now().Add(time.Minute+time.Second)
		client, _ := startClient(t, ledger, Config{}, nil, nil, nil)
		go func() {
			for time.Now().Before(dueAt) {
				ledger.AdvanceTime(0)
				time.Sleep(250 * time.Millisecond)
			}
			extendChain(ledger, 1)
		}()
		for page, err := range client.StreamDeposits(t.Context(), DepositRange{Addresses: []Address{getTestAddress(1)}, From: Position{Height: 2}}) {
			if expectNoError(t, err); len(page.Deposits) > 0 {
				break
			}
		}
		if delay := time.Since(dueAt); delay > 50*time.Millisecond {
			t.Errorf("the deposit arrived after %s", delay)
		}
	})
}
