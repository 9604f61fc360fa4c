package payments

import (
	"context"
	"errors"
	"testing"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/payments/mempool/pooltest"
	"github.com/bulrush-network/bulrush/internal/payments/proof"
	"github.com/bulrush-network/bulrush/internal/payments/transfer"
	"github.com/bulrush-network/bulrush/internal/replica"
	"github.com/bulrush-network/bulrush/internal/replica/executor"
	"github.com/bulrush-network/bulrush/internal/rpc/api"
)

func TestExpiryProofsWaitForTheSealAndItsThresholdAndSurviveARestart(t *testing.T) {
	node := newTestNode(t, false)
	ordered, expired := pooltest.NewTransfer(1, 2, 1, 1), pooltest.NewTransfer(1, 2, 1, 2)
	keys := []transfer.Key{ordered.GetKey(pooltest.GetID(ordered)), expired.GetKey(pooltest.GetID(expired))}
	canceled, cancel := context.WithCancel(t.Context())
	cancel()
	requireWait := func() {
		t.Helper()
		if _, err := node.ReadExpiryProofs(canceled, keys, 50); !errors.Is(err, context.Canceled) {
			t.Fatalf("error is %v, expected a wait until the cancellation", err)
		}
	}
	node.appendTransfers(ordered)
	node.reportFinal(50)
	requireWait()
	node.OnState(replica.StateCatchingUp)
	_, err := node.ReadExpiryProofs(t.Context(), keys, 50)
	checkUnavailable(t, err, api.ReasonCatchingUp)
	node.OnState(replica.StateVoting)

	block := pooltest.NewBlockAt(node.store.GetLastCommit(), nil, chain.Timestamp(pooltest.Expiry*1000))
	commit, err := executor.New(node.GetApplication(), node.store).ExecuteBlock(block, pooltest.BuildPayload(t, node.config.Ledger), nil)
	node.checkError(err)
	node.reportFinal(49)
	requireWait()
	for range 2 {
		node.reportFinal(50)
		proofs, err := node.ReadExpiryProofs(t.Context(), keys, 50)
		if err != nil || proofs[0].Absence != nil || proofs[1].Height != commit.Height {
			t.Fatalf("proofs are %+v with error %v, expected only one for the second key at height %d", proofs, err, commit.Height)
		}
		node.checkError(proof.VerifyExpiry(node.network.ChainID, &commit, &expired, proofs[1].Absence))
		node.restartNode()
	}
}
