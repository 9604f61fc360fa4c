package ledger

import "github.com/bulrush-network/bulrush/internal/chain"

// recentChanges holds the changes that the state root covers.
type recentChanges struct{}

// computeStateRoot sets commit.StateRoot for the block that follows the speculated ones.
func (l *Ledger) computeStateRoot(commit *chain.Commit, changes *changeSet) (*recentChanges, error) {
	return nil, nil
}
