package finality

import (
	"slices"
	"testing"

	"github.com/bulrush-network/bulrush/internal/chain"
)

func TestClaimsDeepenUntilTheActiveWeightSuffices(t *testing.T) {
	// claim has the block's distance from the proposal's block, the level count and q.
	type claim [3]int
	for activeCount, expected := range map[int][]claim{
		220: {{1, 1, 300}, {2, 2, 216}, {3, 3, 207}, {4, 4, 203}, {5, 5, 201}},
		210: {{1, 1, 300}, {3, 3, 207}, {4, 4, 203}, {5, 5, 201}},
		201: {{1, 1, 300}, {5, 5, 201}},
	} {
		const lastRound = 10
		builder := newEqualWeightBuilder(t, 300)
		for round := range chain.Round(lastRound + 1) {
			builder.addPipelinedRound(round, activeCount, 0)
		}
		proposal := builder.graph.GetLatest(lastRound)
		var actual []claim
		for _, listed := range NewDetector(builder.graph).ListClaims(proposal) {
			distance := proposal.Vote.Height - builder.graph.FindBlock(listed.BlockID).Height
			actual = append(actual, claim{int(distance), listed.LevelCount, int(listed.Quorum)})
		}
		if !slices.Equal(actual, expected) {
			t.Errorf("%d active validators: claims are %v, expected %v", activeCount, actual, expected)
		}
	}
}
