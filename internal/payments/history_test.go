package payments

import (
	"bytes"
	"context"
	"errors"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/payments/blockindex"
	"github.com/bulrush-network/bulrush/internal/payments/mempool/pooltest"
	"github.com/bulrush-network/bulrush/internal/payments/proof"
	"github.com/bulrush-network/bulrush/internal/payments/proof/accountproof"
	"github.com/bulrush-network/bulrush/internal/payments/transfer"
	"github.com/bulrush-network/bulrush/internal/replica"
	"github.com/bulrush-network/bulrush/internal/rpc/api"
	"github.com/bulrush-network/bulrush/internal/storage"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

// waitObserver calls onWait when a request begins to wait.
type waitObserver struct {
	context.Context
	onWait func()
}

func (w waitObserver) Done() <-chan struct{} {
	w.onWait()
	return w.Context.Done()
}

func TestHistoryEndsAtDamageThatTheIndexFindsDuringTheRequest(t *testing.T) {
	testutil.RunInBubble(t, checkHistoryEndsAtDamage)
}

func checkHistoryEndsAtDamage(t *testing.T) {
	const damagedHeight = 2
	node := newTestNode(t, true)
	node.appendMixedBlocks()
	// The timers of OnAppend read accountIndex, so they must have run before it is replaced.
	time.Sleep(2 * indexDelay)
	synctest.Wait()
	record, err := node.store.ReadRecord(damagedHeight)
	node.checkError(errors.Join(err, node.accountIndex.Close()))
	release := make(chan struct{})
	node.accountIndex, err = node.openIndex("rebuilt", func(height chain.Height, visit func(*blockindex.Key)) error {
		<-release
		return node.visitAddresses(height, visit)
	})
	node.checkError(err)
	ctx := waitObserver{t.Context(), sync.OnceFunc(func() {
		defer close(release)
		const path = "/blocks/0000000000000001.active"
		content, readErr := storage.ReadFile(node.fileSystem, path)
		content[bytes.Index(content, record.Append(nil))+chain.MinCommitSize] ^= 1
		node.checkError(errors.Join(readErr, storage.WriteFile(node.fileSystem, path, content)))
	})}
	page, err := node.ListAccountTransfers(ctx, api.HistoryRequest{Address: pooltest.GetAddress(1), Limit: api.MaxHistoryLimit})
	if !errors.Is(err, errIndexIncomplete) && (err != nil || page.Next == nil || page.Next.Height != damagedHeight) {
		t.Errorf("the page continues at %+v with error %v, expected height %d", page.Next, err, damagedHeight)
	}
}

func TestHistoryDoesNotEndBeforeTransfersThatStayBelowTheNodeThreshold(t *testing.T) {
	t.Parallel()
	node := newTestNode(t, true)
	node.config.Threshold = 50
	node.appendTransfers(pooltest.NewTransfer(1, 2, 5, 0))
	node.reportFinal(66)
	node.appendTransfers(pooltest.NewTransfer(1, 2, 5, 1))
	node.reportFinal(41)
	request := api.HistoryRequest{Address: pooltest.GetAddress(1), Limit: api.MaxHistoryLimit}
	page, err := node.ListAccountTransfers(t.Context(), request)
	if node.checkError(err); len(page.Entries) != 1 || page.Next == nil {
		t.Fatalf("the first page has %d entries and continues at %+v, expected 1 and a next page", len(page.Entries), page.Next)
	}
	request.From = *page.Next
	if _, err := node.ListAccountTransfers(t.Context(), request); !errors.As(err, new(*api.UnavailableError)) {
		t.Fatalf("the next page has error %v, expected an UnavailableError", err)
	}
	if page, err := node.ListAccountTransfers(t.Context(), api.HistoryRequest{Address: pooltest.GetAddress(9), Limit: 1}); err != nil || page.Next != nil {
		t.Errorf("the history of an unused account continues at %+v with error %v", page.Next, err)
	}
	// A client that proves a history also counts the entries after its range, up to the latest state.
	counted := api.HistoryRequest{Address: request.Address, Limit: request.Limit, ToHeight: 2, Threshold: chain.NetworkThreshold}
	if page, err := node.ListAccountTransfers(t.Context(), counted); err != nil || len(page.Entries) != 2 || page.Next != nil {
		t.Errorf("the page at 33%% is %+v with error %v, expected 2 entries", page, err)
	}
	node.reportFinal(66)
	if page, err := node.ListAccountTransfers(t.Context(), request); err != nil || len(page.Entries) != 1 || page.Next != nil {
		t.Errorf("the last page is %+v with error %v, expected 1 entry", page, err)
	}
}

func TestHaltedNodeServesItsLastStateBelowItsThreshold(t *testing.T) {
	t.Parallel()
	node := newTestNode(t, true)
	node.config.Threshold = 50
	node.appendTransfers(pooltest.NewTransfer(1, 2, 5, 0))
	node.reportFinal(66)
	node.appendTransfers(pooltest.NewTransfer(1, 2, 5, 1))
	node.reportFinal(41)
	node.OnState(replica.StateHalted)
	address := pooltest.GetAddress(1)
	if _, err := node.GetAccount(t.Context(), address); !errors.As(err, new(*api.UnavailableError)) {
		t.Errorf("a node that has failed returns the error %v, expected an UnavailableError", err)
	}
	halted := *node.network
	halted.IsHalted, halted.FirstHeight, halted.Previous = true, 3, node.network
	node.config.Network = &halted
	node.OnState(replica.StateHalted)
	if account, err := node.GetAccount(t.Context(), address); err != nil || account.Height != 2 {
		t.Errorf("the account is %+v with error %v, expected that of height 2", account, err)
	}
	request := api.HistoryRequest{Address: address, Limit: api.MaxHistoryLimit}
	if page, err := node.ListAccountTransfers(t.Context(), request); err != nil || len(page.Entries) != 2 || page.Next != nil {
		t.Errorf("the page is %+v with error %v, expected 2 entries", page, err)
	}
	request.Threshold = 50
	if page, err := node.ListAccountTransfers(t.Context(), request); err != nil || len(page.Entries) != 1 || page.Next == nil {
		t.Errorf("the page at 50%% is %+v with error %v, expected 1 entry and a next page", page, err)
	}
}

func TestFormerArchiveDeletesItsAccountIndex(t *testing.T) {
	const directory = indexDirectory + "/accounts"
	node := newTestNode(t, true)
	node.checkError(storage.WriteFile(node.fileSystem, directory+"/first.index", []byte{1}))
	node.isArchive = false
	node.restartNode()
	if names, err := node.fileSystem.List(directory); err != nil || len(names) != 0 {
		t.Errorf("the account index has the files %v, with error %v", names, err)
	}
}

func TestHistoryHasAsManyEntriesAsItsProvedCount(t *testing.T) {
	node := newTestNode(t, true)
	toTreasury := pooltest.NewTransfer(1, 2, 5, 3)
	toTreasury.Recipient = transfer.TreasuryAddress
	overdraft := pooltest.NewTransfer(3, 1, 2*pooltest.InitialBalance, 0)
	node.appendTransfers(pooltest.NewTransfer(1, 2, 5, 0), pooltest.NewTransfer(1, 1, 5, 1), overdraft, toTreasury)
	node.appendTransfers()
	last := node.appendTransfers(pooltest.NewTransfer(2, 1, 5, 0))
	node.reportFinal(33)
	for address, expectedCount := range map[chain.PublicKey]int{pooltest.GetAddress(1): 4, pooltest.GetAddress(3): 1, transfer.TreasuryAddress: 3, {1}: 0} {
		earlier, later, err := node.ProveEnclosingStates(t.Context(), address, 2)
		node.checkError(err)
		earlierState, earlierErr := accountproof.Verify(&last, address, earlier.Encoded)
		laterState, laterErr := accountproof.Verify(&last, address, later.Encoded)
		node.checkError(errors.Join(earlierErr, laterErr))
		var entries []api.HistoryEntry
		for next := new(api.Position); next != nil; {
			page, err := node.ListAccountTransfers(t.Context(), api.HistoryRequest{Address: address, From: *next, Limit: 1, ToHeight: last.Height})
			node.checkError(err)
			entries, next = append(entries, page.Entries...), page.Next
		}
		if err := proof.VerifyHistoryPositions(&earlierState, &laterState, entries); err != nil || len(entries) != expectedCount {
			t.Errorf("%s has %d entries with error %v, expected %d", address, len(entries), err, expectedCount)
		}
	}
	if page, err := node.ListAccountTransfers(t.Context(), api.HistoryRequest{Address: pooltest.GetAddress(1), Limit: 9, ToHeight: 2}); err != nil || len(page.Entries) != 3 || page.Next != nil {
		t.Errorf("the history up to height 2 is %+v with error %v, expected a last page of 3 entries", page, err)
	}
}

func TestValidatorProvesOnlyTheLatestStateAndTheActivation(t *testing.T) {
	node, address := newTestNode(t, false), pooltest.GetAddress(1)
	_, err := node.ProveAccount(t.Context(), address)
	checkUnavailable(t, err, api.ReasonUpgrading)
	node.finalizeEmptyBlocks(2)
	_, latestErr := node.ProveAccount(t.Context(), address)
	_, _, activationErr := node.ProveEnclosingStates(t.Context(), address, 0)
	node.checkError(errors.Join(latestErr, activationErr))
	_, _, err = node.ProveEnclosingStates(t.Context(), address, 1)
	checkErrorIs(t, err, api.ErrUnsupported)
}

func TestNotFoundSaysWhetherTheNodeLacksBlocks(t *testing.T) {
	node := newTestNode(t, true)
	node.appendPayments(5)
	node.certifyLastBlock()
	if _, err := node.LookupTransfer(t.Context(), chain.Hash{1}, 33, false); !errors.Is(err, api.ErrNotFound) || errors.As(err, new(*api.PartialSearchError)) {
		t.Errorf("the error is %v, expected ErrNotFound of a complete search", err)
	}
	node.damageBlock(3)
	node.reportFinal(33)
	_, readErr := node.ReadBlock(t.Context(), 3, 33, true)
	_, err := node.LookupTransfer(t.Context(), chain.Hash{1}, 33, false)
	if partial, isPartial := errors.AsType[*api.PartialSearchError](err); readErr == nil || !isPartial || partial.EarliestHeight != 4 {
		t.Errorf("the error is %v after the read error %v, expected a partial search from height 4", err, readErr)
	}
}
