package payments

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/payments/mempool/pooltest"
	"github.com/bulrush-network/bulrush/internal/payments/transfer"
	"github.com/bulrush-network/bulrush/internal/rpc/api"
	"github.com/bulrush-network/bulrush/internal/storage"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

const resendTimeout = 300 * time.Millisecond

func (n *testNode) resendTransfer(sent transfer.Transfer) *pendingResults {
	return n.submitRequest(n.tb.Context(), api.SubmitRequest{Transfers: []transfer.Transfer{sent}, Threshold: 33, Timeout: resendTimeout})
}

// slowFS delays each Open and SyncDirectory.
type slowFS struct {
	storage.FS
	openDelay, syncDelay time.Duration
}

func (s *slowFS) Open(path string) (storage.File, error) {
	time.Sleep(s.openDelay)
	return s.FS.Open(path)
}

func (s *slowFS) SyncDirectory(directory string) error {
	time.Sleep(s.syncDelay)
	return s.FS.SyncDirectory(directory)
}

func TestResendIsFinalDirectlyAfterAStart(t *testing.T) {
	testutil.RunInBubble(t, func(t *testing.T) {
		node := newStartedNode(t)
		node.finalizeEmptyBlocks(500)
		sent := node.appendPayments(1)[0]
		node.finalizeEmptyBlocks(2 * cacheCapacity / blockOverhead)
		node.certifyLastBlock()
		node.blockFS = &slowFS{FS: node.fileSystem, openDelay: time.Millisecond}
		node.restartNode()
		node.resendTransfer(sent).expectResult(api.StatusFinal, "")
	})
}

func TestResendIsFinalWhileTheIndexSyncsAFile(t *testing.T) {
	testutil.RunInBubble(t, func(t *testing.T) {
		node := newStartedNode(t)
		node.indexFS = &slowFS{FS: node.fileSystem, syncDelay: time.Minute}
		node.restartNode()
		// This block fills the index's table.
		indexed := pooltest.NewFirstTransfers(2, 2000)
		node.appendTransfers(indexed...)
		node.waitForTransferIndex()
		unindexed := node.appendPayments(1)[0]
		node.reportFinal(33)
		node.resendTransfer(indexed[0]).expectResult(api.StatusFinal, "")
		node.resendTransfer(unindexed).expectResult(api.StatusFinal, "")
		if height := node.transferIndex.GetIndexedHeight(); height >= node.store.GetLastCommit().Height {
			t.Errorf("the index has reached height %d during its sync", height)
		}
	})
}

func TestSlowSearchMayExceedTheTimeoutOfAResendBriefly(t *testing.T) {
	testutil.RunInBubble(t, func(t *testing.T) {
		node, blockFS := newGatedNode(t)
		sent := node.appendPayments(2)
		node.finalizeEmptyBlocks(2 * cacheCapacity / blockOverhead)
		node.waitForTransferIndex()
		resendDuringStall := func(sent transfer.Transfer, threshold chain.Percent, stall time.Duration) *pendingResults {
			node.clearLoadedBlocks()
			defer blockFS.closeGate()()
			pending := node.submitRequest(t.Context(), api.SubmitRequest{Transfers: []transfer.Transfer{sent}, Threshold: threshold, Timeout: resendTimeout})
			time.Sleep(stall)
			synctest.Wait()
			return pending
		}
		resendDuringStall(sent[0], 33, 2*resendTimeout).expectResult(api.StatusFinal, "")
		resendDuringStall(sent[1], 33, resendTimeout+briefTimeout).expectResult(api.StatusUnknown, api.ReasonTimeout)
		// The wait for a threshold gets no extension.
		for _, stall := range []time.Duration{0, 2 * resendTimeout} {
			start := time.Now()
			resendDuringStall(sent[0], 50, stall).expectResult(api.StatusUnknown, api.ReasonTimeout)
			if elapsed := time.Since(start); elapsed != max(stall, resendTimeout) {
				t.Errorf("after a stall of %s the result took %s", stall, elapsed)
			}
		}
	})
}
