package proof_test

import (
	"errors"
	"testing"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/chain/membership"
	"github.com/bulrush-network/bulrush/internal/crypto/sigverify"
	"github.com/bulrush-network/bulrush/internal/payments/proof"
	"github.com/bulrush-network/bulrush/internal/rpc/rpctest"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

func TestCommitChainMustNotStartBeforeTheFirstKnownEpoch(t *testing.T) {
	ledger := rpctest.NewChain(t, "test")
	ledger.Order(ledger.SignTransfer(0, 0, 1))
	ledger.ReplaceKey(t, 0, "next")
	ledger.Order(ledger.SignTransfer(0, 1, 1))
	complete := ledger.GetHistory()
	latest := complete.GetLatest().Network
	anchored := membership.NewVerifierHistory(ledger.Network, complete.BuildAnchor(latest), sigverify.New())
	testutil.RequireNoError(t, anchored.AddSummarizedEpochs(complete.EncodeSummary(latest), nil))

	commitChain, err := ledger.WaitForCommitChain(t.Context(), latest.FirstHeight, 1, false)
	testutil.RequireNoError(t, err)
	if _, err := proof.VerifyCommitChain(anchored, commitChain, 1); err != nil {
		t.Fatalf("the chain from the anchor's first height %d has the error %v", latest.FirstHeight, err)
	}
	earlier, err := ledger.ReadBlockHeader(t.Context(), latest.FirstHeight-1, 1)
	testutil.RequireNoError(t, err)
	commitChain.Commits = append([]chain.Commit{earlier.Commit}, commitChain.Commits...)
	if _, err := proof.VerifyCommitChain(complete, commitChain, 1); err != nil {
		t.Fatalf("the longer chain has the error %v with all epochs", err)
	}
	_, err = proof.VerifyCommitChain(anchored, commitChain, 1)
	if unknown, isUnknown := errors.AsType[*membership.UnknownEpochError](err); !isUnknown || unknown.Epoch != earlier.Commit.Epoch {
		t.Errorf("the error is %v, expected an UnknownEpochError for epoch %d", err, earlier.Commit.Epoch)
	}
}
