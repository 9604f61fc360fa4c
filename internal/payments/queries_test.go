package payments

import (
	"context"
	"errors"
	"runtime"
	"slices"
	"testing"
	"weak"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/payments/mempool/pooltest"
	"github.com/bulrush-network/bulrush/internal/payments/transfer"
	"github.com/bulrush-network/bulrush/internal/replica"
	"github.com/bulrush-network/bulrush/internal/rpc/api"
	"github.com/bulrush-network/bulrush/internal/testing/testkit"
)

func checkErrorIs(tb testing.TB, err, expected error) {
	tb.Helper()
	if !errors.Is(err, expected) {
		tb.Errorf("the error is %v, expected %v", err, expected)
	}
}

func newCanceledContext() context.Context {
	ctx, cancel := context.WithCancel(context.Background())
	cancel()
	return ctx
}

func TestReadsShowNothingBeforeItIsFinal(t *testing.T) {
	node, sent := newTestNode(t, true), pooltest.NewTransfer(1, 2, 5, 0)
	node.finalizeEmptyBlocks(1)
	id := pooltest.GetID(sent)
	checkPending := func(threshold chain.Percent) {
		t.Helper()
		if result, err := node.LookupTransfer(t.Context(), id, threshold, false); err != nil || result.Reason != api.ReasonPending || result.Height != 0 {
			t.Errorf("the look-up at %d%% is %+v with error %v, expected pending", threshold, result, err)
		}
		_, err := node.ReadBlock(t.Context(), 2, threshold, false)
		checkErrorIs(t, err, api.ErrNotFound)
		_, err = node.ReadBlockHeader(t.Context(), 2, threshold)
		checkErrorIs(t, err, api.ErrNotFound)
	}
	_, err := node.LookupTransfer(t.Context(), id, 33, false)
	checkErrorIs(t, err, api.ErrNotFound)
	node.submitTransfers(33, sent)
	checkPending(33)
	node.appendOwnBlock()
	node.reportFinal(10)
	checkPending(33)
	_, err = node.GetAccount(newCanceledContext(), sent.Sender)
	checkErrorIs(t, err, context.Canceled)
	_, err = node.ProveAccount(newCanceledContext(), sent.Sender)
	checkErrorIs(t, err, context.Canceled)
	if page, err := node.ListAccountTransfers(t.Context(), api.HistoryRequest{Address: sent.Sender, Limit: 10}); err != nil || len(page.Entries) != 0 {
		t.Errorf("the history is %+v with error %v, expected no entries", page, err)
	}

	node.reportFinal(40)
	checkPending(41)
	result, err := node.LookupTransfer(t.Context(), id, 33, true)
	if node.checkError(err); result.Status != api.StatusFinal || result.Threshold != 40 {
		t.Fatalf("the look-up is %+v, expected final at 40%%", result)
	}
	checkInclusion(t, result)
	expected := api.Account{Exists: true, Balance: pooltest.InitialBalance - 5 - pooltest.Fee, EntryCount: 1, Height: 2, Time: node.store.GetLastCommit().Time}
	if account, err := node.GetAccount(t.Context(), sent.Sender); err != nil || account != expected {
		t.Errorf("the account is %+v with error %v, expected %+v", account, err, expected)
	}
}

func TestNodeThatIsCatchingUpServesNoUncertifiedBlock(t *testing.T) {
	node, sent := newTestNode(t, true), pooltest.NewTransfer(1, 2, 5, 0)
	node.appendTransfers(sent)
	node.reportFinal(32)
	for state, reason := range map[replica.State]api.Reason{replica.StateCatchingUp: api.ReasonCatchingUp, replica.StateHalted: api.ReasonHalted} {
		node.OnState(state)
		var failures [6]error
		_, failures[0] = node.LookupTransfer(t.Context(), pooltest.GetID(sent), 33, false)
		_, failures[1] = node.GetAccount(t.Context(), sent.Sender)
		_, failures[2] = node.ReadBlock(t.Context(), 1, 33, false)
		_, failures[3] = node.ListAccountTransfers(t.Context(), api.HistoryRequest{Address: sent.Sender, Limit: 1})
		_, failures[4] = node.WaitForCommitChain(t.Context(), 1, 33, false)
		_, failures[5] = node.ProveAccount(t.Context(), sent.Sender)
		for _, err := range failures {
			checkUnavailable(t, err, reason)
		}
	}
}

// appendMixedBlocks appends enough blocks to evict the first ones from the cache, and returns the finalized order.
func (n *testNode) appendMixedBlocks() (order []api.HistoryEntry) {
	for height := chain.Height(1); height <= cacheCapacity/blockOverhead+20; height++ {
		// The first entry is dropped.
		transfers := []transfer.Transfer{pooltest.NewTransfer(testAccounts, 1, 1, 0)}
		for index := range uint32(height % 4) {
			sent := pooltest.NewTransfer((int(height)+int(index))%3, int(height)%5, 1, uint64(height))
			transfers = append(transfers, sent)
			order = append(order, api.HistoryEntry{
				Entry: api.Entry{ID: pooltest.GetID(sent), Outcome: transfer.Applied, Transfer: &sent}, Position: api.Position{Height: height, Index: index},
			})
		}
		n.appendTransfers(transfers...)
	}
	n.reportFinal(33)
	return order
}

func TestBlocksAndLookupsMatchTheOrder(t *testing.T) {
	node := newTestNode(t, false)
	order := node.appendMixedBlocks()
	if node.recentBlocks.getBlock(1) != nil {
		t.Fatal("block 1 is still cached")
	}
	for _, expected := range order {
		result, err := node.LookupTransfer(t.Context(), expected.ID, 33, true)
		if node.checkError(err); result.Height != expected.Height || result.Index != expected.Index {
			t.Fatalf("the look-up is %+v, expected position %+v", result, expected.Position)
		}
		checkInclusion(t, result)
		for _, withTransfers := range []bool{false, true} {
			block, err := node.ReadBlock(t.Context(), expected.Height, 33, withTransfers)
			node.checkError(err)
			entry := block.Entries[expected.Index]
			if block.Commit != *result.Inclusion.Commit || entry.ID != expected.ID || (entry.Transfer != nil) != withTransfers || withTransfers && *entry.Transfer != *expected.Transfer {
				t.Fatalf("the entry at %+v is %+v, expected %+v", expected.Position, entry, expected.Entry)
			}
		}
	}
	_, err := node.ListAccountTransfers(t.Context(), api.HistoryRequest{Limit: 1})
	checkErrorIs(t, err, api.ErrUnsupported)
}

func TestHistoryPagesListEachTransferOnce(t *testing.T) {
	node, address := newTestNode(t, true), pooltest.GetAddress(1)
	expected := slices.DeleteFunc(node.appendMixedBlocks(), func(entry api.HistoryEntry) bool {
		return entry.Transfer.Sender != address && entry.Transfer.Recipient != address
	})
	for _, limit := range []int{1, 2, 7, api.MaxHistoryLimit} {
		var listed []api.HistoryEntry
		for next := new(api.Position); next != nil; {
			page, err := node.ListAccountTransfers(t.Context(), api.HistoryRequest{Address: address, From: *next, Limit: limit})
			if node.checkError(err); len(page.Entries) > limit || page.Next != nil && !next.IsBefore(*page.Next) {
				t.Fatalf("the page from %+v with limit %d has %d entries and continues at %+v", next, limit, len(page.Entries), page.Next)
			}
			listed, next = append(listed, page.Entries...), page.Next
		}
		if !slices.EqualFunc(listed, expected, func(a, b api.HistoryEntry) bool { return a.Position == b.Position && *a.Transfer == *b.Transfer }) {
			t.Errorf("pages of %d list %d entries, which differ from the %d expected ones", limit, len(listed), len(expected))
		}
	}
}

func TestCommitChainLeadsToACertificate(t *testing.T) {
	node := newTestNode(t, false)
	node.appendMixedBlocks()
	_, err := node.WaitForCommitChain(newCanceledContext(), 2, 33, false)
	checkErrorIs(t, err, context.Canceled)
	certificate := testkit.NewCertificate(node.network, 0, node.store.GetLastCommit(), 3)
	node.checkError(node.store.SetCertificate(certificate))
	node.OnCertificate(certificate)
	for _, height := range []chain.Height{2, certificate.Commit.Height - 3, certificate.Commit.Height} {
		commitChain, err := node.WaitForCommitChain(t.Context(), height, 33, false)
		node.checkError(err)
		commits := append(commitChain.Commits, commitChain.Certificate.Commit)
		for index, commit := range commits {
			if commit.Height != height+chain.Height(index) || index > 0 && commit.Previous != commits[index-1].ComputeHash() {
				t.Fatalf("commit %d of the chain from height %d is %+v", index, height, commit)
			}
		}
	}
	_, err = node.WaitForCommitChain(newCanceledContext(), 2, chain.MaxThreshold, false)
	checkErrorIs(t, err, context.Canceled)
}

func TestCertificateOfAnEarlierEraReleasesItsUnits(t *testing.T) {
	node := newTestNode(t, true)
	unanimous := testkit.NewCertificate(node.network, 0, node.appendTransfers(pooltest.NewTransfer(1, 2, 5, 0)), 4)
	header := weak.Make(unanimous.Headers[0])
	node.OnCertificate(unanimous)
	node.OnCertificate(testkit.NewCertificate(node.network, 1, node.appendTransfers(pooltest.NewTransfer(1, 2, 5, 1)), 3))

	runtime.GC()
	if header.Value() != nil {
		t.Error("the service retains a header of era 0, and with it the DAG of that era")
	}
	if retained := node.report.Load().certificates[chain.MaxThreshold]; retained.Commit.Height != 1 || len(retained.Headers) != 4 {
		t.Errorf("the certificate at the maximum threshold is %+v, expected height 1 with 4 headers", retained)
	}
}
