package replica

import (
	"slices"
	"testing"

	"github.com/bulrush-network/bulrush/internal/chain"
)

func TestLeaderEvictsOnlyItsOwnEarlyProposals(t *testing.T) {
	var proposals earlyProposals
	proposals.addProposal(earlyProposal{leader: 1, round: 5000, encoded: make([]byte, 1<<20)})
	for round := range chain.Round(1000) {
		proposals.addProposal(earlyProposal{leader: 2, round: round, encoded: make([]byte, 100*round)})
	}
	isRetained := slices.ContainsFunc(proposals, func(early earlyProposal) bool { return early.leader == 1 })
	if byteCount := proposals.countBytes(); byteCount > maxEarlyProposalBytes || !isRetained {
		t.Errorf("%d bytes are held and the proposal of leader 1 is retained: %t, expected at most %d and true",
			byteCount, isRetained, maxEarlyProposalBytes)
	}
}
