package payments

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/testing/testkit"
)

func TestSummitProofIsServedOnlyForTheNodesOwnFinalBlocks(t *testing.T) {
	node := newTestNode(t, false)
	addProof := func(commit chain.Commit) {
		proof := testkit.NewSummitProof(node.network, commit, nil, 0, 1, 2, 3)
		_, signers := testkit.NewNetwork(node.network.Validators.Weights, node.network.Parameters)
		node.OnSummitProof(testkit.SignSummitProof(node.network, proof, signers))
	}
	expectNone := func(situation string, height chain.Height, threshold chain.Percent) {
		t.Helper()
		if node.FindSummitChain(height, threshold) != nil {
			t.Errorf("%s: height %d has a summit proof at %d%%", situation, height, threshold)
		}
	}
	first := node.appendTransfers()
	node.reportFinal(33)
	second := node.appendTransfers()
	addProof(chain.Commit{Height: first.Height})
	addProof(second)
	expectNone("an orphan and a block that is not reported", first.Height, 33)

	node.reportFinal(33)
	found := node.FindSummitChain(first.Height, 33)
	if found == nil || len(found.Commits) != 1 || found.Commits[0] != first || found.Summit.Commit != second {
		t.Fatalf("commit chain is %+v, expected the first commit and the proof of the second", found)
	}
	if again := node.FindSummitChain(second.Height, 33); &again.EncodedSummit[0] != &found.EncodedSummit[0] {
		t.Error("the proof was encoded twice")
	}
	if count := len(node.FindSummitChain(second.Height, 25).Summit.Confirmations); count != 2 {
		t.Errorf("the proof for 25%% has %d confirmations, expected 2", count)
	}
	expectNone("above the proof's threshold", second.Height, 51)

	addProof(chain.Commit{Height: second.Height + maxSummitDepth})
	expectNone("after later proofs", second.Height, 33)
}

func TestOldHeightWithoutCertificateIsProvedByALaterSummit(t *testing.T) {
	node := newTestNode(t, false)
	commits := []chain.Commit{node.appendTransfers()}
	for node.recentBlocks.getBlock(commits[0].Height) != nil {
		commits = append(commits, node.appendTransfers())
		node.reportFinal(50)
	}
	proof := testkit.NewSummitProof(node.network, node.appendTransfers(), nil, 0, 1, 2, 3)
	node.reportFinal(50)
	_, signers := testkit.NewNetwork(node.network.Validators.Weights, node.network.Parameters)
	node.OnSummitProof(testkit.SignSummitProof(node.network, proof, signers))

	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
	defer cancel()
	found, err := node.WaitForCommitChain(ctx, commits[0].Height, 50, true)
	if err != nil {
		t.Fatal(err)
	}
	if found.Summit.Commit != proof.Commit || !slices.Equal(found.Commits, commits) {
		t.Errorf("got %d commits and the proof of height %d, expected %d and height %d", len(found.Commits), found.Summit.Commit.Height, len(commits), proof.Commit.Height)
	}
}
