package payments

import (
	"testing"

	"github.com/bulrush-network/bulrush/internal/payments/mempool/pooltest"
	"github.com/bulrush-network/bulrush/internal/rpc/api"
)

// A signature for an exported chain is invalid on its successor. The reason stale_nonce would permit a second payment.
func TestInvalidSignaturePrecedesStaleNonce(t *testing.T) {
	node := newTestNode(t, false)
	loser, winner := pooltest.NewTransfer(1, 2, 5, 0), pooltest.NewTransfer(1, 3, 5, 0)
	node.appendTransfers(winner)
	node.reportFinal(33)
	node.submitTransfers(33, pooltest.Forge(loser)).expectResult(api.StatusRefused, api.ReasonInvalidSignature)
	expectConflict(t, node.submitTransfers(33, loser), winner)
}
