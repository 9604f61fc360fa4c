package ledger

import (
	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/payments/transfer"
)

// FindSpeculatedOutcomes returns what Execute will return for a block that Speculate holds, and its outcome tree.
// The tree is nil for any other block. The caller must not modify outcomes.
func (l *Ledger) FindSpeculatedOutcomes(blockID chain.Hash) (commit chain.Commit, outcomes []byte, tree *transfer.Tree) {
	for _, result := range l.speculated {
		if result.commit.BlockID == blockID {
			return result.commit, result.outcomes, result.tree.Share()
		}
	}
	return chain.Commit{}, nil, nil
}
