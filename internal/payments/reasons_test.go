package payments

import (
	"errors"
	"fmt"
	"sync/atomic"
	"testing"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/payments/ledger"
	"github.com/bulrush-network/bulrush/internal/payments/mempool/pooltest"
	"github.com/bulrush-network/bulrush/internal/rpc/api"
)

func TestRaisedFeeEndsAPendingTransferWithFeeTooLow(t *testing.T) {
	node := newStartedNode(t)
	node.network.Latest = new(atomic.Pointer[chain.Network])
	node.network.Latest.Store(node.network)
	cheap, sufficient := pooltest.NewTransfer(1, 2, 5, 0), pooltest.NewTransfer(1, 2, 5, 1)
	sufficient.MaxFee++
	pendingCheap, pendingSufficient := node.submitTransfers(33, cheap), node.submitTransfers(33, pooltest.SignTransfer(sufficient))

	next := *node.network
	next.Epoch, next.FirstHeight, next.Previous = 1, node.store.GetLastCommit().Height+2, node.network
	next.Parameters.TransferFee++
	node.network.Latest.Store(&next)
	node.appendTransfers()
	if result := pendingCheap.expectResult(api.StatusUnknown, api.ReasonFeeTooLow); result.RetryAfter != 0 {
		t.Errorf("the result suggests a retry after %s, expected none", result.RetryAfter)
	}
	node.appendOwnBlock()
	node.reportFinal(33)
	pendingSufficient.expectResult(api.StatusFinal, "")
}

func TestLoweredFeeIsAcceptedBeforeTheFirstBlockOfItsEpoch(t *testing.T) {
	node := newStartedNode(t)
	next := *node.network
	next.Epoch, next.FirstHeight, next.Previous = 1, node.store.GetLastCommit().Height+1, node.network
	next.Parameters.TransferFee--
	node.network.Latest = new(atomic.Pointer[chain.Network])
	node.network.Latest.Store(&next)
	cheap := pooltest.NewTransfer(1, 2, 5, 0)
	cheap.MaxFee = next.Parameters.TransferFee
	pending := node.submitTransfers(33, pooltest.SignTransfer(cheap))
	node.appendTransfers()
	node.appendOwnBlock()
	node.reportFinal(33)
	pending.expectResult(api.StatusFinal, "")
}

func TestOnlyAClosedLedgerIsCalledHalted(t *testing.T) {
	node := newStartedNode(t)
	checkUnavailable(t, node.translateLedgerError(ledger.ErrClosed), api.ReasonHalted)
	checkUnavailable(t, node.translateLedgerError(fmt.Errorf("read: %w", ledger.ErrCorrupt)), api.ReasonCatchingUp)
	oversized := errors.New("the proof has 2000000 bytes, expected at most 1048576")
	if err := node.translateLedgerError(oversized); !errors.Is(err, oversized) || errors.As(err, new(*api.UnavailableError)) {
		t.Errorf("the error is %v, expected %v", err, oversized)
	}
}
