package payments

import (
	"testing"

	"github.com/bulrush-network/bulrush/internal/payments/mempool/pooltest"
	"github.com/bulrush-network/bulrush/internal/payments/transfer"
	"github.com/bulrush-network/bulrush/internal/replica"
	"github.com/bulrush-network/bulrush/internal/rpc/api"
)

func expectConflict(t *testing.T, pending *pendingResults, expected transfer.Transfer) {
	t.Helper()
	conflict := pending.expectResult(api.StatusRefused, api.ReasonStaleNonce).Conflict
	if conflict == nil || conflict.Transfer != expected || conflict.Result.ID != pooltest.GetID(expected) {
		t.Fatalf("the conflict is %+v, expected %+v", conflict, expected)
	}
	checkInclusion(t, conflict.Result)
}

func TestStaleNonceNamesTheOtherTransferInEveryState(t *testing.T) {
	node := newTestNode(t, false)
	loser, winner := pooltest.NewTransfer(1, 2, 5, 0), pooltest.NewTransfer(1, 3, 5, 0)
	pending := node.submitTransfers(33, loser)
	// Execution drops the first entry.
	node.appendTransfers(pooltest.NewTransfer(3, 0, 1, 7), pooltest.NewTransfer(3, 0, 1, 0), winner)
	node.reportFinal(33)
	expectConflict(t, pending, winner)
	node.certifyLastBlock()
	node.restartNode()
	for _, state := range []replica.State{replica.StateCatchingUp, replica.StateHalted} {
		node.OnState(state)
		expectConflict(t, node.submitTransfers(33, loser), winner)
		checkInclusion(t, node.submitTransfers(33, winner).expectResult(api.StatusFinal, ""))
	}
}

func TestNonceOfAMissingBlockIsUnknown(t *testing.T) {
	node := newTestNode(t, false)
	sent := node.appendPayments(5)
	// These blocks displace the payments from the block cache.
	for range cacheCapacity / blockOverhead {
		node.appendTransfers()
	}
	node.reportFinal(33)
	node.damageBlock(3)
	if _, err := node.ReadBlock(t.Context(), 3, 33, true); err == nil {
		t.Fatal("the damaged block is readable")
	}
	node.checkError(node.transferIndex.WaitUntilCovered(t.Context(), 1, node.store.GetLastCommit().Height))
	node.checkError(node.nonceIndex.WaitUntilCovered(t.Context(), 1, node.store.GetLastCommit().Height))
	node.loadedBlocks.mutex.Lock()
	node.loadedBlocks.byHeight, node.loadedBlocks.order, node.loadedBlocks.size = nil, nil, 0
	node.loadedBlocks.mutex.Unlock()
	node.submitTransfers(33, sent[2]).expectResult(api.StatusUnknown, api.ReasonNoncePruned)
	node.submitTransfers(33, pooltest.NewTransfer(1, 3, 9, 2)).expectResult(api.StatusUnknown, api.ReasonNoncePruned)
	expectConflict(t, node.submitTransfers(33, pooltest.NewTransfer(1, 3, 9, 3)), sent[3])
}
