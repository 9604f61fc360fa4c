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
	// LockedBalance is the part of Balance that cannot be sent. It is not sent to clients.
	LockedBalance uint64
	// Nonce is the nonce of the account's next transfer.
	Nonce  uint64
	Height chain.Height
}

// AccountLocation tells which chunks of a snapshot hold an account.
type AccountLocation struct {
	Manifest []byte
	// Index is nil if the address has no account. An account that is newer than the snapshot has an index beyond it.
	Index *uint32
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
	// Header is the canonical encoding of the chain.Block.
	Header []byte
	// Threshold is the threshold that the block has reached.
	Threshold chain.Percent
	// Entries are the Commit.OutcomeCount leaves of Commit.OutcomeRoot, in order.
	Entries []Entry
}

// CommitChain proves a range of consecutive commits with one certificate or one summit proof.
type CommitChain struct {
	// Commits are in ascending order and end just below the signed commit. It may be empty.
	Commits []chain.Commit
	// Exactly one of Certificate and Summit is set.
	Certificate *chain.Certificate
	Summit      *chain.SummitProof
	// EncodedSummit, unless nil, is the encoding of Summit, which responses share.
	EncodedSummit []byte
}

// GetSignedCommit returns the commit of the certificate or the summit proof.
func (c *CommitChain) GetSignedCommit() *chain.Commit {
	if c.Summit != nil {
		return &c.Summit.Commit
	}
	return &c.Certificate.Commit
}

// GetThreshold returns the threshold of a valid chain.
func (c *CommitChain) GetThreshold(validators *chain.ValidatorSet) chain.Percent {
	if c.Summit != nil {
		return c.Summit.GetThreshold(validators)
	}
	return c.Certificate.GetThreshold(validators)
}

// EncodeSignatures returns the canonical encodings of Certificate and Summit, of which one is nil.
func (c *CommitChain) EncodeSignatures() (certificate, summit []byte) {
	switch {
	case c.EncodedSummit != nil:
		return nil, c.EncodedSummit
	case c.Summit != nil:
		return nil, c.Summit.Append(nil)
	}
	const typicalHeaderSize = chain.MinHeaderFieldsSize + 4
	size := chain.MaxCommitSize + 4*chain.HeaderBodySize + len(c.Certificate.Headers)*typicalHeaderSize
	return c.Certificate.Append(make([]byte, 0, size)), nil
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
