package client

import (
	"cmp"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/payments/proof"
	"github.com/bulrush-network/bulrush/internal/rpc/api"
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

// ComputeHash returns the hash that validators sign and that the next commit names as Previous.
func (c *Commit) ComputeHash() Hash { return (*chain.Commit)(c).ComputeHash() }

// Block is a finalized block.
type Block struct {
	// Commit has the block's height and hash.
	Commit Commit
	// Era is the era in which the block was proposed.
	Era Era
	// Round is the round in which the block was proposed.
	Round Round
	// Proposer is the validator that proposed the block.
	Proposer ValidatorIndex
	// Threshold is the threshold that the block has reached.
	Threshold Percent
	// Time is the block's time. It is zero before rules version 2.
	Time time.Time
	// Fee is what the sender of each transfer has paid.
	Fee uint64
	// Entries are the block's transfers, in order.
	Entries []Entry
}

// Entry is one transfer in the finalized order.
type Entry struct {
	// ID is the transfer's id.
	ID Hash
	// Outcome is the transfer's effect.
	Outcome Outcome
	// Transfer is nil in a Block unless BlockRange.WithTransfers was set.
	Transfer *Transfer
}

// Position identifies an entry in the finalized order.
type Position struct {
	// Height is the entry's block.
	Height Height
	// Index is the entry's index in Block.Entries.
	Index uint32
}

// IsBefore reports whether p precedes other in the finalized order.
func (p Position) IsBefore(other Position) bool { return api.Position(p).IsBefore(api.Position(other)) }

// Compare returns -1, 0 or 1 as p precedes, equals or follows other.
func (p Position) Compare(other Position) int {
	return cmp.Or(cmp.Compare(p.Height, other.Height), cmp.Compare(p.Index, other.Index))
}

// HistoryRequest selects a page of an account's transfers.
type HistoryRequest struct {
	// Address is the account, as sender or recipient.
	Address Address
	// From is the first position that the page may include.
	From Position
	// Limit is the highest number of entries, at most 1000; 0 selects 100.
	Limit int
	// ToHeight, unless it is 0, is the height at which the last page ends.
	ToHeight Height
}

// HistoryEntry is a transfer that the account sent, or one that paid it. Before rules version 2, any transfer to it is one too.
// The treasury also has one per block with fees, whose Entry is zero and whose Index is the number of the block's transfers.
type HistoryEntry struct {
	Entry
	Position
	// Time is that of the block. It is zero before rules version 2.
	Time time.Time
	// Fee is what the sender has paid.
	Fee uint64
	// CollectedFees is the sum of a block's fees, in the treasury's entry for them.
	CollectedFees uint64
}

// HistoryPage is a page of an account's transfers.
type HistoryPage struct {
	// Entries are in the finalized order.
	Entries []HistoryEntry
	// Next is the value of HistoryRequest.From for the next page, or nil after the last page.
	Next *Position
	// FinalHeight is the height up to which the last page is complete. The network may have passed it.
	// A poller continues at FinalHeight+1, which is not before HistoryRequest.From, even if no archive has reached that.
	FinalHeight Height
}

func exportEntry(entry api.Entry) Entry {
	return Entry{ID: entry.ID, Outcome: Outcome(entry.Outcome), Transfer: (*Transfer)(entry.Transfer)}
}

func exportHistoryEntry(network *chain.Network, entry *api.HistoryEntry) HistoryEntry {
	exported := HistoryEntry{exportEntry(entry.Entry), Position(entry.Position), exportTime(entry.Time), proof.GetTransferFee(network, entry), entry.CollectedFees}
	if entry.Transfer != nil {
		exported.Transfer = new(*exported.Transfer) // The cache keeps the original.
	}
	return exported
}

func exportHistoryEntries(network *chain.Network, entries []api.HistoryEntry) (exported []HistoryEntry) {
	for index := range entries {
		exported = append(exported, exportHistoryEntry(network, &entries[index]))
	}
	return exported
}

func exportBlock(network *chain.Network, block *api.Block) *Block {
	exported := &Block{
		Commit: Commit(block.Commit), Era: block.Era, Round: block.Round, Proposer: block.Proposer,
		Threshold: block.Threshold, Time: exportTime(block.Commit.Time), Fee: proof.GetFee(network, &block.Commit),
	}
	if block.Entries != nil {
		exported.Entries = make([]Entry, len(block.Entries))
	}
	for index, entry := range block.Entries {
		exported.Entries[index] = exportEntry(entry)
	}
	return exported
}
