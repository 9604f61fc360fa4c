package types

import (
	"cmp"
	"fmt"
)

// Commit is the result of executing a block. Validators sign its hash.
type Commit struct {
	// Height is the block's height.
	Height Height
	// BlockID is the block's hash.
	BlockID Hash
	// Previous is the hash of the commit at Height-1.
	Previous Hash
	// OutcomeRoot is the Merkle root of the ids and outcomes of the block's transfers.
	OutcomeRoot Hash
	// OutcomeCount is the number of those transfers.
	OutcomeCount uint32
	// SnapshotHeight is the height of the latest committed ledger snapshot, or 0.
	SnapshotHeight Height
	// SnapshotRoot is the hash of that snapshot.
	SnapshotRoot Hash
	// IsExtended is set from rules version 2 on. Otherwise the following fields are zero.
	IsExtended bool
	// Time is that of the block.
	Time Timestamp
	// Epoch is that of the block.
	Epoch Epoch
	// NextEpochHash identifies the validators and parameters of the next block.
	NextEpochHash Hash
	// StateRoot covers every account after the block. Package accountproof defines it.
	StateRoot Hash
	// SealEndTime is the expiry, in Unix seconds, of the first transfer key that is not sealed.
	SealEndTime uint64
	// SealEndID is the id of that key.
	SealEndID Hash
	// SealRoot covers the range of expired transfers that the block seals.
	SealRoot Hash
}

// Position identifies an entry in the finalized order.
type Position struct {
	// Height is the entry's block.
	Height Height
	// Index is the entry's index in its block.
	Index uint32
	// ChainID is set in the Next of a page. Store it too, because heights start again on the successor of an exported chain.
	ChainID Hash `json:",omitzero"`
}

// IsBefore reports whether p precedes other in the finalized order.
func (p Position) IsBefore(other Position) bool { return p.Compare(other) < 0 }

// Compare returns -1, 0 or 1 as p precedes, equals or follows other.
func (p Position) Compare(other Position) int {
	return cmp.Or(cmp.Compare(p.Height, other.Height), cmp.Compare(p.Index, other.Index))
}

// PrunedError reports a read below a node's retention, or in a gap of its blocks.
type PrunedError struct {
	// EarliestHeight is the first height after the missing blocks.
	EarliestHeight Height
}

// Error names the earliest height that the node holds.
func (e *PrunedError) Error() string {
	return fmt.Sprintf("pruned: after the missing blocks, the earliest height on this node is %d", e.EarliestHeight)
}
