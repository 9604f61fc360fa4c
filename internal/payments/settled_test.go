package payments

import (
	"errors"
	"io/fs"
	"path/filepath"
	"testing"
	"testing/synctest"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/payments/mempool/pooltest"
	"github.com/bulrush-network/bulrush/internal/payments/replay"
	"github.com/bulrush-network/bulrush/internal/payments/transfer"
	"github.com/bulrush-network/bulrush/internal/replica"
	"github.com/bulrush-network/bulrush/internal/rpc/api"
	"github.com/bulrush-network/bulrush/internal/storage"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

func TestExpiryWaitsForTheNetworkThresholdAndTheRequestedOne(t *testing.T) {
	node, sent := newStartedNode(t), pooltest.NewTransfer(1, 2, 5, 0)
	low, high := node.submitTransfers(1, sent), node.submitTransfers(50, sent)
	node.appendBlockAt(pooltest.Expiry)
	resent := node.submitTransfers(1, sent)
	node.reportFinal(32)
	node.expectWithheld(low)
	node.expectWithheld(resent)
	node.reportFinal(33)
	low.expectResult(api.StatusExpired, "")
	resent.expectResult(api.StatusExpired, "")
	node.expectWithheld(high)
	node.reportFinal(50)
	high.expectResult(api.StatusExpired, "")
}

// A signature for an exported chain is invalid on its successor. The status expired would permit a second payment.
func TestInvalidSignaturePrecedesExpiry(t *testing.T) {
	node, sent := newStartedNode(t), pooltest.NewTransfer(1, 2, 5, 0)
	node.appendBlockAt(pooltest.Expiry)
	node.reportFinal(33)
	node.submitTransfers(33, pooltest.Forge(sent)).expectResult(api.StatusRefused, api.ReasonInvalidSignature)
	node.submitTransfers(33, sent).expectResult(api.StatusExpired, "")
}

// A leader may still hold a transfer that an earlier process of this node has forwarded.
func TestRefusalAfterARestartIsNotTerminal(t *testing.T) {
	node, taken := newStartedNode(t), pooltest.NewTransfer(1, 0, 1, 0)
	pending := node.submitTransfers(33, taken)
	node.restartNode()
	pending.expectResult(api.StatusUnknown, api.ReasonHalted)
	node.OnState(replica.StateNoQuorum)
	if refusal := node.submitTransfers(33, taken).expectResult(api.StatusRefused, api.ReasonNoQuorum); !refusal.Reason.IsRetryable() {
		t.Errorf("%s is not retryable", refusal.Reason)
	}
	node.appendTransfers(taken)
	node.reportFinal(33)
	node.submitTransfers(33, taken).expectResult(api.StatusFinal, "")
}

// forgetExpiry appends final blocks until the ledger has no ids of pooltest.Expiry, and the block cache none of the earlier blocks.
func (n *testNode) forgetExpiry() {
	isForgotten := func() bool {
		statuses, _ := n.config.Ledger.LookupKeys([]transfer.Key{{ExpiresAt: pooltest.Expiry, ID: chain.Hash{0xff}}})
		return statuses[0] == replay.Forgotten
	}
	for second := uint64(0); second <= cacheCapacity/blockOverhead || !isForgotten(); second++ {
		n.appendBlockAt(pooltest.Expiry + second)
	}
	n.reportFinal(33)
}

func TestOldTransferGetsItsResultInEveryState(t *testing.T) {
	testutil.RunInBubble(t, func(t *testing.T) {
		node := newStartedNode(t)
		final, expired := node.appendPayments(1)[0], pooltest.NewTransfer(1, 3, 5, 0)
		node.forgetExpiry()
		node.certifyLastBlock()
		node.restartNode()
		for _, state := range []replica.State{replica.StateVoting, replica.StateCatchingUp, replica.StateHalted} {
			node.OnState(state)
			checkInclusion(t, node.submitTransfers(33, final).expectResult(api.StatusFinal, ""))
			node.submitTransfers(33, expired).expectResult(api.StatusExpired, "")
		}
	})
}

func TestTransferOfAMissingBlockIsNeverCalledExpired(t *testing.T) {
	testutil.RunInBubble(t, func(t *testing.T) {
		node := newTestNode(t, false)
		sent := node.appendPayments(5)
		node.damageBlock(3)
		node.forgetExpiry()
		if _, err := node.ReadBlock(t.Context(), 3, 33, true); err == nil {
			t.Fatal("the damaged block is readable")
		}
		node.checkError(node.transferIndex.WaitUntilCovered(t.Context(), 1, node.store.GetLastCommit().Height))
		node.loadedBlocks.mutex.Lock()
		node.loadedBlocks.byHeight, node.loadedBlocks.order, node.loadedBlocks.size = nil, nil, 0
		node.loadedBlocks.mutex.Unlock()
		node.submitTransfers(33, sent[2]).expectResult(api.StatusUnknown, api.ReasonPruned)
		// The stored seal shows that no block has ordered this transfer. Without it, the missing block may have.
		unordered := pooltest.NewTransfer(1, 3, 9, 2)
		node.submitTransfers(33, unordered).expectResult(api.StatusExpired, "")
		node.deleteSeals()
		node.submitTransfers(33, sent[2]).expectResult(api.StatusUnknown, api.ReasonPruned)
		node.submitTransfers(33, unordered).expectResult(api.StatusUnknown, api.ReasonPruned)
		node.submitTransfers(33, sent[3]).expectResult(api.StatusFinal, "")
	})
}

func TestStartRemovesTheFilesOfNonces(t *testing.T) {
	node, names := newTestNode(t, false), []string{"accepted", "accepted-state", "nonces/segment"}
	node.closeNode()
	node.checkError(node.fileSystem.CreateDirectory(filepath.Join(indexDirectory, "nonces")))
	for _, name := range names {
		node.checkError(storage.WriteFile(node.fileSystem, filepath.Join(indexDirectory, name), []byte{1}))
	}
	node.openNode()
	for _, name := range names {
		if _, err := storage.ReadFile(node.fileSystem, filepath.Join(indexDirectory, name)); !errors.Is(err, fs.ErrNotExist) {
			t.Errorf("reading %s gives the error %v, expected %v", name, err, fs.ErrNotExist)
		}
	}
}

// A client resends the transfers of a node that has fallen behind. Other nodes have ordered them, in more blocks than their cache holds.
func TestResendLoadsEachBlockOnce(t *testing.T) {
	testutil.RunInBubble(t, func(t *testing.T) {
		const blockCount, blockSize, resentPerBlock = 4, cacheCapacity / 2, 16
		node := newStartedNode(t)
		var resent []transfer.Transfer
		for block := range blockCount {
			transfers := make([]transfer.Transfer, blockSize)
			for index := range transfers {
				transfers[index] = pooltest.NewTransfer(1+index%(testAccounts-1), 0, 1, uint64(block*blockSize+index))
			}
			node.appendTransfers(transfers...)
			resent = append(resent, transfers[:resentPerBlock]...)
		}
		resent = append(resent, resent[0])
		node.finalizeEmptyBlocks(cacheCapacity / blockOverhead)
		synctest.Wait()
		previousCount := node.loadedBlocks.putCount
		pending := node.submitTransfers(33, resent...)
		for range resent {
			result := pending.expectResult(api.StatusFinal, "")
			if checkInclusion(t, result); result.ID != resent[result.RequestIndex].ComputeID(node.network.ChainID) {
				t.Fatalf("the result of request index %d has the id %s of another transfer", result.RequestIndex, result.ID)
			}
		}
		if count := node.loadedBlocks.putCount - previousCount; count == 0 || count > blockCount {
			t.Errorf("the node loaded %d blocks for %d transfers, expected 1 to %d", count, len(resent), blockCount)
		}
	})
}
