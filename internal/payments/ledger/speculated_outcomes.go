package ledger

import "github.com/bulrush-network/bulrush/internal/chain"

// FindSpeculatedOutcomes returns what Execute will return for a block that Speculate holds. The caller must not modify outcomes.
func (l *Ledger) FindSpeculatedOutcomes(blockID chain.Hash) (commit chain.Commit, outcomes []byte, found bool) {
	for _, result := range l.speculated {
		if result.commit.BlockID == blockID {
			return result.commit, result.outcomes, true
		}
	}
	return chain.Commit{}, nil, false
}
