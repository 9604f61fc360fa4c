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
func collectDeposits(t *testing.T, client *Client, ledger *rpctest.Chain, selected DepositRange) (deposits []HistoryEntry, _ error) {
	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Minute)
	defer cancel()
	for selected.From.Height <= ledger.GetFinalHeight(1) {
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

// listDepositRanges returns a range of accounts 1 and 3 for each way of reading deposits.
func listDepositRanges() map[string]DepositRange {
	few := []Address{getTestAddress(1), getTestAddress(3), getTestAddress(1)}
	many := append(make([]Address, api.MaxDepositAddresses-len(few)), few...)
	return map[string]DepositRange{"histories": {Addresses: few}, "blocks": {Addresses: many}, "selection": {Addresses: many, SkipCompleteness: true}}
}

func TestDepositsMatchTheBlocks(t *testing.T) {
	runCases(t, testChains, func(t *testing.T, createChain func(*testing.T) *rpctest.Chain) {
		ledger := createChain(t)
		appendRandomBlocks(ledger, rand.New(rand.NewPCG(5, 6)), 40, func() {})
		var largeBlock []transfer.Transfer
		for paymentID := range uint64(api.MaxHistoryLimit + 1) {
			largeBlock = append(largeBlock, ledger.SignTransfer(0, paymentID, 1))
		}
		ledger.Order(largeBlock...)
		expected := deriveDeposits(t, ledger, getTestAddress(1), getTestAddress(3))
		for name, selected := range listDepositRanges() {
			for _, skippedCount := range []int{0, 5, len(expected) - 2} {
				client, _ := startClient(t, ledger, Config{SkipProofs: skippedCount == 5}, nil)
				if skippedCount > 0 {
					selected.From = expected[skippedCount].Position
				}
				if deposits, err := collectDeposits(t, client, ledger, selected); err != nil || !reflect.DeepEqual(deposits, expected[skippedCount:]) {
					t.Errorf("%s from %+v gives %d deposits with error %v, expected %d", name, selected.From, len(deposits), err, len(expected)-skippedCount)
				}
			}
		}
	})
}

func TestFewAddressesNeedNoOtherTransfer(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		backend := &countingBackend{Chain: buildChain(t, 20)}
		client, _ := startClient(t, backend.Chain, Config{}, backend)
		deposits, err := collectDeposits(t, client, backend.Chain, DepositRange{Addresses: []Address{getTestAddress(2), {1}}})
		if len(deposits) != 20 || backend.entryCount.Load() != 20 || backend.blockCount.Load() != 0 {
			t.Errorf("%d deposits with error %v took %d entries and %d blocks, expected 20 and no block", len(deposits), err, backend.entryCount.Load(), backend.blockCount.Load())
		}
	})
}

// omittingBackend changes its histories and blocks at height 2, and counts that.
type omittingBackend struct {
	*rpctest.Chain
	change       func(*api.Entry) (isKept bool)
	changedCount *atomic.Int64
}

func (b omittingBackend) isOmitted(height Height, entry *api.Entry) bool {
	if height != 2 || entry.Transfer == nil || entry.Transfer.Recipient != getTestAddress(1) {
		return false
	}
	b.changedCount.Add(1)
	entry.Transfer = new(*entry.Transfer)
	return !b.change(entry)
}

func (b omittingBackend) ListAccountTransfers(ctx context.Context, request api.HistoryRequest) (api.HistoryPage, error) {
	page, err := b.Chain.ListAccountTransfers(ctx, request)
	for index := len(page.Entries) - 1; index >= 0; index-- {
		if b.isOmitted(page.Entries[index].Height, &page.Entries[index].Entry) {
			page.Entries = slices.Delete(page.Entries, index, index+1)
		}
	}
	return page, err
}

func (b omittingBackend) ReadBlock(ctx context.Context, height Height, threshold Percent, withTransfers bool) (*api.Block, error) {
	block, err := b.Chain.ReadBlock(ctx, height, threshold, withTransfers)
	if err == nil && b.isOmitted(height, &block.Entries[0]) {
		block.Entries = block.Entries[1:]
	}
	return block, err
}

func TestNoNumberOfNodesCanOmitOrFalsifyADeposit(t *testing.T) {
	runCases(t, map[string]func(*api.Entry) bool{
		"omitted":   func(*api.Entry) bool { return false },
		"recipient": func(entry *api.Entry) bool { entry.Transfer.Recipient[0]++; return true },
		"outcome":   func(entry *api.Entry) bool { entry.Outcome = transfer.InsufficientFunds; return true },
		"amount":    func(entry *api.Entry) bool { entry.Transfer.Amount++; return true },
		"signature": func(entry *api.Entry) bool { entry.Transfer.Signature[0]++; return true },
	}, func(t *testing.T, change func(*api.Entry) bool) {
		ledger := buildChain(t, 4)
		expected := deriveDeposits(t, ledger, getTestAddress(1))
		for _, name := range []string{"histories", "blocks"} {
			lying, selected := omittingBackend{ledger, change, new(atomic.Int64)}, listDepositRanges()[name]
			client, _ := startClient(t, ledger, Config{}, lying)
			if deposits, err := collectDeposits(t, client, ledger, selected); len(deposits) != 0 || !errors.Is(err, ErrInvalid) {
				t.Errorf("%s of a lying node give %d deposits with error %v, expected ErrInvalid", name, len(deposits), err)
			}
			lying.changedCount.Store(0)
			client, _ = startClient(t, ledger, Config{}, nil, lying, lying, lying, lying)
			findNode(client, 0).pauseRequests(time.Minute) // The honest node is called last.
			if deposits, err := collectDeposits(t, client, ledger, selected); err != nil || !reflect.DeepEqual(deposits, expected) || lying.changedCount.Load() == 0 {
				t.Errorf("%s give %d deposits after %d changes with error %v, expected %d", name, len(deposits), lying.changedCount.Load(), err, len(expected))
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

func TestSelectingNodeCannotFalsifyDeposits(t *testing.T) {
	runCases(t, map[string]func(*depositResponse){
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
		client, _ := startClient(t, ledger, Config{}, nil, nil)
		preferFirstNode(client)
		changes := depositChanges{findNode(client, 0).getService(), change, changedCount}
		findNode(client, 0).getService = func() bulrushv1connect.BulrushServiceClient { return changes }
		deposits, err := collectDeposits(t, client, ledger, listDepositRanges()["selection"])
		if expected := deriveDeposits(t, ledger, getTestAddress(1)); err != nil || !reflect.DeepEqual(deposits, expected) || changedCount.Load() == 0 {
			t.Errorf("after %d false pages there are %d deposits with error %v, expected %d", changedCount.Load(), len(deposits), err, len(expected))
		}
	})
}

func TestDepositsNeedOneNodeThatHoldsTheBlocks(t *testing.T) {
	runCases(t, listDepositRanges(), func(t *testing.T, selected DepositRange) {
		ledger := buildChain(t, 2)
		pruned := &tamperingBackend{Chain: ledger, changeBlock: func(*api.Block) error { return &api.PrunedError{EarliestHeight: 7} }}
		validator := validatorBackend{slowReadBackend{ledger, 0}}
		for _, holder := range []api.Backend{ledger, validator} {
			client, _ := startClient(t, ledger, Config{}, holder, pruned, pruned, pruned)
			if deposits, err := collectDeposits(t, client, ledger, selected); len(deposits) != 2 {
				t.Errorf("the only %T with the blocks gave %d deposits with error %v, expected 2", holder, len(deposits), err)
			}
		}
		client, _ := startClient(t, ledger, Config{}, pruned, pruned)
		if _, err := collectDeposits(t, client, ledger, selected); !errors.As(err, new(*PrunedError)) {
			t.Errorf("the error without an archive is %v, expected a PrunedError", err)
		}
		if _, err := collectDeposits(t, client, ledger, DepositRange{}); err == nil || errors.Is(err, context.DeadlineExceeded) {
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
