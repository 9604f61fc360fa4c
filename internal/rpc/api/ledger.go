package api

import (
	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/payments/transfer"
)

// Limits of the read methods.
const (
	// MaxCommitChainLength limits CommitChain.Commits.
	MaxCommitChainLength = 8192
	// DefaultHistoryLimit applies to a history request that states no limit.
	DefaultHistoryLimit = 100
	// MaxHistoryLimit limits the entries in one page of history.
	MaxHistoryLimit = 1000
)

// Account is the state of one address after the block at Height.
type Account struct {
	Exists  bool
	Balance uint64
	// Nonce is the nonce of the account's next transfer.
	Nonce  uint64
	Height chain.Height
}

// Entry is one transfer in the finalized order.
type Entry struct {
	ID      chain.Hash
	Outcome transfer.Outcome
	// Transfer is nil unless it was requested.
	Transfer *transfer.Transfer
}

// Block is a finalized block. Its hash is Commit.BlockID.
type Block struct {
	Commit   chain.Commit
	Era      chain.Era
	Round    chain.Round
	Proposer chain.ValidatorIndex
	// Threshold is the threshold that the block has reached.
	Threshold chain.Percent
	// Entries are the Commit.OutcomeCount leaves of Commit.OutcomeRoot, in order.
	Entries []Entry
}

// CommitChain proves a range of consecutive commits with one certificate.
type CommitChain struct {
	// Commits are in ascending order and end just below Certificate.Commit. It may be empty.
	Commits     []chain.Commit
	Certificate *chain.Certificate
}

// Position identifies an entry in the finalized order.
type Position struct {
	Height chain.Height
	Index  uint32
}

// IsBefore reports whether p precedes other in the finalized order.
func (p Position) IsBefore(other Position) bool {
	return p.Height < other.Height || (p.Height == other.Height && p.Index < other.Index)
}

// HistoryRequest selects up to Limit entries of Address at or after From.
type HistoryRequest struct {
	Address chain.PublicKey
	From    Position
	Limit   int
}

// HistoryEntry is an entry, with its Transfer, and its position.
type HistoryEntry struct {
	Entry
	Position
}

// HistoryPage is a part of an account's history.
type HistoryPage struct {
	Entries []HistoryEntry
	// Next is the value of From for the next page, or nil after the last page.
	Next *Position
}
