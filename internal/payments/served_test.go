package payments

import (
	"bytes"
	"errors"
	"strings"
	"testing"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/payments/mempool/pooltest"
	"github.com/bulrush-network/bulrush/internal/payments/transfer"
	"github.com/bulrush-network/bulrush/internal/replica"
	"github.com/bulrush-network/bulrush/internal/rpc/api"
	"github.com/bulrush-network/bulrush/internal/storage"
	"github.com/bulrush-network/bulrush/internal/testing/testkit"
)

// certifyLastBlock stores a certificate without reporting it.
func (n *testNode) certifyLastBlock() {
	n.checkError(n.store.SetCertificate(testkit.NewCertificate(n.network, 0, n.store.GetLastCommit(), 3)))
}

// appendPayments appends blocks that each hold one transfer from account 1.
func (n *testNode) appendPayments(blockCount uint64) (sent []transfer.Transfer) {
	for paymentID := range blockCount {
		sent = append(sent, pooltest.NewTransfer(1, 2, 5, paymentID))
		n.appendTransfers(sent[paymentID])
	}
	return sent
}

func TestCertifiedBlocksAreServedInEveryState(t *testing.T) {
	node, ctx := newTestNode(t, true), t.Context()
	sent, uncertified := node.appendPayments(2)[0], pooltest.NewTransfer(1, 2, 5, 2)
	node.certifyLastBlock()
	node.appendTransfers(uncertified)
	node.restartNode()
	for _, state := range []replica.State{replica.StateCatchingUp, replica.StateHalted} {
		node.OnState(state)
		result, lookupErr := node.LookupTransfer(ctx, pooltest.GetID(sent), 33, true)
		block, blockErr := node.ReadBlock(ctx, 1, 33, true)
		commitChain, chainErr := node.WaitForCommitChain(ctx, 1, 33, false)
		page, historyErr := node.ListAccountTransfers(ctx, api.HistoryRequest{Address: sent.Sender, Limit: 9})
		node.checkError(errors.Join(lookupErr, blockErr, chainErr, historyErr, node.WaitUntilFinal(ctx, 2, 33)))
		if result.Status != api.StatusFinal || *block.Entries[0].Transfer != sent || len(commitChain.Commits) != 1 ||
			len(page.Entries) != 2 || page.Next == nil {
			t.Fatalf("%s: result is %+v, block %+v, chain %+v and history %+v", state, result, block, commitChain, page)
		}
		var failures [6]error
		_, failures[0] = node.LookupTransfer(ctx, pooltest.GetID(uncertified), 33, false)
		_, failures[1] = node.LookupTransfer(ctx, chain.Hash{1}, 33, false)
		_, failures[2] = node.GetAccount(ctx, sent.Sender)
		_, failures[3] = node.ReadBlock(ctx, 3, 33, false)
		_, failures[4] = node.ListAccountTransfers(ctx, api.HistoryRequest{Address: sent.Sender, From: *page.Next, Limit: 9})
		_, failures[5] = node.WaitForCommitChain(ctx, 0, 33, false)
		for _, err := range failures {
			checkUnavailable(t, err, api.Reason(state))
		}
	}
}

// damageBlock changes one bit of the stored block at height.
func (n *testNode) damageBlock(height chain.Height) {
	const path = "/blocks/0000000000000001.active"
	record, recordErr := n.store.ReadRecord(height)
	content, readErr := storage.ReadFile(n.fileSystem, path)
	file, openErr := n.fileSystem.Open(path)
	n.checkError(errors.Join(recordErr, readErr, openErr))
	offset := bytes.Index(content, record.Payload) + 5
	_, err := file.WriteAt([]byte{content[offset] ^ 1}, int64(offset))
	n.checkError(errors.Join(err, file.Close()))
}

func TestBlocksOnBothSidesOfAGapAreServed(t *testing.T) {
	node, ctx := newTestNode(t, true), t.Context()
	sent := node.appendPayments(5)
	node.certifyLastBlock()
	checkPruned := func(_ any, err error) {
		t.Helper()
		if pruned, found := errors.AsType[*api.PrunedError](err); !found || pruned.EarliestHeight != 4 {
			t.Errorf("the error is %v, expected pruned up to height 4", err)
		}
	}
	node.damageBlock(3)
	node.reportFinal(33)
	checkPruned(node.ReadBlock(ctx, 3, 33, true))
	node.checkError(node.transferIndex.WaitUntilCovered(ctx, 1, 5))
	for _, index := range []int{0, 1, 3, 4} {
		result, err := node.LookupTransfer(ctx, pooltest.GetID(sent[index]), 33, false)
		if err != nil || result.Height != chain.Height(index+1) {
			t.Errorf("transfer %d has result %+v and error %v", index, result, err)
		}
	}
	_, err := node.LookupTransfer(ctx, chain.Hash{1}, 33, false)
	if !errors.Is(err, api.ErrNotFound) || !strings.Contains(err.Error(), "1 to 2, 4 to 5") {
		t.Errorf("the error is %v, expected it to name the heights searched", err)
	}
	page, err := node.ListAccountTransfers(ctx, api.HistoryRequest{Address: sent[0].Sender, Limit: 9})
	if err != nil || len(page.Entries) != 2 || page.Next == nil {
		t.Fatalf("the history is %+v with error %v, expected 2 entries and a next page", page, err)
	}
	checkPruned(node.ListAccountTransfers(ctx, api.HistoryRequest{Address: sent[0].Sender, From: *page.Next, Limit: 9}))
}
