package client

import (
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/payments/proof"
	"github.com/bulrush-network/bulrush/internal/rpc/api"
	"github.com/bulrush-network/bulrush/internal/rpc/convert"
	"github.com/bulrush-network/bulrush/types"
)

// Commit is the result of executing a block. Validators sign its hash.
type Commit types.Commit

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

func exportEntry(entry *api.Entry) Entry {
	return Entry{ID: entry.ID, Outcome: entry.Outcome, Transfer: (*Transfer)(entry.Transfer)}
}

func exportHistoryEntry(network *chain.Network, entry *api.HistoryEntry) HistoryEntry {
	exported := HistoryEntry{exportEntry(&entry.Entry), entry.Position, exportTime(entry.Time), proof.GetTransferFee(network, entry), entry.CollectedFees}
	if entry.Transfer != nil {
		exported.Transfer = new(*exported.Transfer) // The cache keeps the original.
	}
	return exported
}

func exportHistoryEntries(network *chain.Network, entries []api.HistoryEntry) []HistoryEntry {
	return convert.EncodeList(entries, func(entry *api.HistoryEntry) HistoryEntry { return exportHistoryEntry(network, entry) })
}

func exportBlock(network *chain.Network, block *api.Block) *Block {
	return &Block{
		Commit: Commit(block.Commit), Era: block.Era, Round: block.Round, Proposer: block.Proposer, Threshold: block.Threshold,
		Time: exportTime(block.Commit.Time), Fee: proof.GetFee(network, &block.Commit), Entries: convert.EncodeList(block.Entries, exportEntry),
	}
}
