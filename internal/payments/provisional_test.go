package payments

import (
	"context"
	"errors"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/payments/mempool/pooltest"
	"github.com/bulrush-network/bulrush/internal/payments/proof"
	"github.com/bulrush-network/bulrush/internal/payments/transfer"
	"github.com/bulrush-network/bulrush/internal/replica"
	"github.com/bulrush-network/bulrush/internal/rpc/api"
	"github.com/bulrush-network/bulrush/internal/testing/testkit"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

// speculateTransfers plays the replica for a block that is not final.
func (n *testNode) speculateTransfers(transfers ...transfer.Transfer) chain.Commit {
	payload := pooltest.BuildPayload(n.tb, n.config.Ledger, transfers...)
	block := pooltest.NewBlock(n.store.GetLastCommit(), payload.GetBytes())
	commit, _, err := n.GetApplication().Speculate(block, payload)
	n.checkError(err)
	n.OnSpeculation(block, payload)
	return commit
}

func TestProvisionalResultOfALostBlockLeavesItsWaiterOpen(t *testing.T) {
	node, transfers := newStartedNode(t), pooltest.NewFirstTransfers(0, 3)
	node.reportFinal(33)
	delivered := make(chan []api.ProvisionalResult, 1)
	pending := node.submitRequest(t.Context(), api.SubmitRequest{
		Transfers: transfers[2:], Threshold: 33, Timeout: 2 * testTimeout, WithInclusion: true,
		DeliverProvisional: func(results []api.ProvisionalResult) { delivered <- results },
	})
	plain := node.submitTransfers(33, transfers[2])

	lost, id := node.speculateTransfers(transfers...), transfers[2].ComputeID(node.network.ChainID)
	var provisional api.ProvisionalResult
	select {
	case results := <-delivered:
		provisional = results[0]
	case <-time.After(testTimeout):
		t.Fatal("no provisional result was delivered")
	}
	position := api.Position{Height: provisional.Height, Index: provisional.Index}
	node.checkError(proof.VerifyInclusion(&lost, id, provisional.Outcome, position, provisional.Path))
	lookedUp, err := node.LookupTransfer(t.Context(), id, 1, false)
	if err != nil || lookedUp.Reason != api.ReasonPending || len(pending.results)+len(plain.results) != 0 {
		t.Fatalf("the provisional result is %+v, and the look-up gives %+v and %v, expected a pending transfer", provisional, lookedUp, err)
	}

	winner := node.appendTransfers(transfers[2])
	node.reportFinal(33)
	for _, open := range []*pendingResults{pending, plain} {
		if final := open.expectResult(api.StatusFinal, ""); final.Index != 0 || *final.Inclusion.Commit != winner {
			t.Errorf("the final result is %+v, expected index 0 of the block that won", final)
		}
	}
	if proof.VerifyInclusion(&winner, id, provisional.Outcome, position, provisional.Path) == nil {
		t.Error("the provisional result of the lost block verifies against the block that won")
	}
}

func TestEarlyProofChangesNoReadAndEndsWithARestart(t *testing.T) {
	node := newStartedNode(t)
	node.reportFinal(33)
	commit := node.speculateTransfers(pooltest.NewFirstTransfers(0, 1)...)
	_, signers := testkit.NewNetwork(node.network.Validators.Weights, node.network.Parameters)
	node.OnEarlyProof(testkit.SignSummitProof(node.network, testkit.NewSummitProof(node.network, commit, nil, 0, 1, 2, 3), signers), false)
	canceled, cancel := context.WithCancel(t.Context())
	cancel()
	if found, err := node.WaitForCommitChain(canceled, commit.Height, 33, true); err != nil || found.Summit.Commit != commit || len(found.Commits) != 0 {
		t.Fatalf("the commit chain is %+v and the error is %v, expected the early proof", found, err)
	}
	expectWait := func(situation string, threshold chain.Percent, acceptsSummit bool) {
		t.Helper()
		if _, err := node.WaitForCommitChain(canceled, commit.Height, threshold, acceptsSummit); !errors.Is(err, context.Canceled) {
			t.Errorf("%s: the error is %v, expected a wait", situation, err)
		}
	}
	expectWait("without accept_summit_proof", 33, false)
	expectWait("above the proof's threshold", 51, true)
	if _, err := node.ReadBlock(t.Context(), commit.Height, 1, false); !errors.Is(err, api.ErrNotFound) || node.GetFinalHeight(1) >= commit.Height {
		t.Errorf("ReadBlock returns %v at the final height %d, expected no block at height %d", err, node.GetFinalHeight(1), commit.Height)
	}
	node.restartNode()
	expectWait("after a restart", 33, true)
}

func TestSubscribersGetOnlyCollectedProofs(t *testing.T) {
	testutil.RunInBubble(t, func(t *testing.T) {
		node := newStartedNode(t)
		_, signers := testkit.NewNetwork(node.network.Validators.Weights, node.network.Parameters)
		publishProof := func(isCollected bool) chain.Height {
			commit := node.appendTransfers()
			node.OnEarlyProof(testkit.SignSummitProof(node.network, testkit.NewSummitProof(node.network, commit, nil, 0, 1, 2, 3), signers), isCollected)
			synctest.Wait()
			return commit.Height
		}
		ctx, cancel := context.WithCancel(t.Context())
		var heights []chain.Height
		go func() {
			for commitChain := range node.FollowCollectedProofs(ctx) {
				heights = append(heights, commitChain.Summit.Commit.Height)
			}
		}()
		go func() {
			for range node.FollowCollectedProofs(ctx) {
				<-ctx.Done() // A subscriber that does not read delays neither the node nor the others.
			}
		}()
		synctest.Wait()
		var expected []chain.Height
		for range 2 * chain.MaxLevelCount {
			publishProof(false)
			expected = append(expected, publishProof(true))
		}
		node.OnState(replica.StateHalted)
		publishProof(true)
		cancel()
		synctest.Wait()
		if !slices.Equal(heights, expected) {
			t.Errorf("the subscriber received the proofs of heights %v, expected %v", heights, expected)
		}
		for range node.proofSubscribers.queues.Range {
			t.Error("a subscriber's queue remains after the end of its context")
		}
	})
}
