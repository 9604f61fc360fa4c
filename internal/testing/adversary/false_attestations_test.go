package adversary

import (
	"testing"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/consensus"
	"github.com/bulrush-network/bulrush/internal/consensus/wire"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

// Nobody equivocates, so a validator must not finalize the block, whatever weight lies about it.
func TestFalseAttestationOfAQuorumFinalizesNothing(t *testing.T) {
	s := newScript(t, chain.NetworkThreshold, false, 30, 30, 30, 30, 1)
	s.getCore = func() *consensus.Core { return s.core }
	replayBatch := func(batch wire.Batch) {
		testutil.RequireNoError(t, s.core.Replay(batch.Append([]byte{consensus.FirstRecordKind})))
	}
	firstRound := s.signFirstRound()
	replayBatch(listItems(append(firstRound, s.signProposal(0, 1, nil, firstRound...))...))
	proposal := s.core.GetDAG().GetLatest(0)
	commit := chain.Commit{Height: 1, BlockID: proposal.Vote.ID}
	attestation := claimDeepestSummit(s.network.Validators, commit.BlockID, commit.ComputeHash())
	for _, first := range firstRound[1:] {
		template := chain.Header{Body: first.Header.Body, Creator: first.Header.Creator, Sequence: 1, Previous: first.Header.ID}
		replayBatch(toBatch(s.forgeConfirmation(template, proposal, proposal.Vote, attestation)))
	}
	s.core.HandlePayload(proposal.Vote, true)
	s.core.HandleSpeculated(proposal.Vote, &commit)
	if count := len(s.core.Advance(s.now).SummitProofs); count != 1 {
		t.Fatalf("the core built %d summit proofs, expected 1", count)
	}
	output := s.core.Advance(s.now)
	var heights chain.FinalHeights
	s.core.RaiseFinalHeights(&heights)
	if len(output.FinalBlocks) != 0 || heights[1] != 0 {
		t.Errorf("%d blocks are final and height %d is reportable, expected none", len(output.FinalBlocks), heights[1])
	}
}
