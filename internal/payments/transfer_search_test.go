package payments

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/payments/transfer"
)

// Each byte of an id is 0, 1 or 2, so most fingerprints repeat, also across the boundary of two.
func TestBlockSearchFindsIDsWithEqualFingerprints(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	drawID := func() chain.Hash { return chain.Hash{byte(random.IntN(3)), byte(random.IntN(3)), byte(random.IntN(3))} }
	for idCount := range 40 {
		block, searches := &orderedBlock{outcomes: make([]transfer.Outcome, idCount)}, make([]*transferSearch, 30)
		for range idCount {
			block.ids = append(block.ids, drawID())
		}
		for index := range searches {
			searches[index] = &transferSearch{id: drawID()}
		}
		block.searchIDs(searches)
		for _, search := range searches {
			if expected := slices.Index(block.ids, search.id); search.isFound() != (expected >= 0) || int(search.result.Index) != max(expected, 0) {
				t.Fatalf("the result is %+v, expected index %d", search.result, expected)
			}
		}
	}
}
