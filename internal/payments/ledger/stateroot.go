package ledger

import (
	"slices"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/payments/proof/accountproof"
)

// recentChanges holds the changes that a state root covers.
type recentChanges = accountproof.Changes

// computeStateRoot returns the changes after the block of commit, and their root. It reads only the height and the snapshot of commit.
func (l *Ledger) computeStateRoot(parent *recentChanges, commit *chain.Commit, changes *changeSet) (*recentChanges, chain.Hash, error) {
	block := accountproof.BlockChanges{
		ChangeCount: len(changes.indexes), NewAddresses: changes.newAddresses,
		GetChange: func(position int) (index uint32, balance, counter uint64) {
			return uint32(changes.indexes[position]), changes.records[position].balance, changes.records[position].counter
		},
	}
	if len(changes.newAddresses) > 0 {
		block.FirstNewIndex = uint32(changes.newIndexes[changes.newAddresses[0]])
	}
	recent, err := parent.AddBlockWithStore(commit, l.store.catalog.snapshotInterval, &block)
	if err != nil {
		return nil, chain.Hash{}, err
	}
	return recent, recent.ComputeStateRoot(), nil
}

// getParentChanges returns the changes after the speculated blocks. Before the first block of rules version 2, no block may be speculated.
func (l *Ledger) getParentChanges() (*recentChanges, error) {
	if count := len(l.speculated); count > 0 {
		return l.speculated[count-1].recent, nil
	}
	// Only this goroutine writes the field.
	if l.table.recent != nil {
		return l.table.recent, nil
	}
	// The executed state is the activation state. The catalog keeps it, because it is the only one with all nonces.
	if err := l.Flush(); err != nil {
		return nil, err
	}
	activation, err := l.getActivationManifest(l.store.catalog.getNewest().manifest)
	if err != nil {
		return nil, err
	}
	summary := activation.computeSummary()
	return accountproof.NewChanges(&summary).WithStore(l.storeRun), nil
}

// getActivationManifest returns stored, the manifest of the activation state, with all that its summary needs.
func (l *Ledger) getActivationManifest(stored *manifest) (*manifest, error) {
	l.activationLock.Lock()
	defer l.activationLock.Unlock()
	if l.activation != nil && l.activation.commit == stored.commit {
		return l.activation, nil
	}
	m, readChunk := *stored, l.newChunkReader(stored.commit.Height)
	m.chunkHashes = slices.Clone(m.chunkHashes)
	if err := m.hashStaleChunks(m.chunkHashes, readChunk.readAndHash); err != nil {
		return nil, err
	}
	set, err := l.addressSets.getSet(m.geometry, readChunk)
	if err != nil {
		return nil, err
	}
	m.addressSetRoot, l.activation = set.ComputeRoot(), &m
	return &m, nil
}
