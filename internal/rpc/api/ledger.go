package api

import (
	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/payments/transfer"
	"github.com/bulrush-network/bulrush/types"
)

// Limits of the read methods.
const (
	// MaxCommitChainLength limits CommitChain.Commits.
	MaxCommitChainLength = 8192
	// DefaultHistoryLimit applies to a history request that states no limit.
	DefaultHistoryLimit = 100
	// MaxHistoryLimit limits the entries in one page of history.
	MaxHistoryLimit = 1000
	// MaxAccountQueryCount limits the addresses of one FindAccounts call.
	MaxAccountQueryCount = 256
	// TransitionPageBytes is the least size of each page of transitions but the last.
	TransitionPageBytes = 512 << 10
)

// Account is the state of one address after the block at Height.
type Account struct {
	Exists  bool
	Balance uint64
	// LockedBalance is the part of Balance that cannot be sent.
	LockedBalance uint64
	// EntryCount is the number of history entries since the activation of rules version 2.
	EntryCount uint64
	Height     chain.Height
	Time       chain.Timestamp
}

// AccountProof is an encoded proof of package accountproof.
type AccountProof struct {
	Encoded []byte
	// CommitHeight is that of the commit that the proof leads to.
	CommitHeight chain.Height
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
type Position = types.Position

// HistoryRequest selects up to Limit entries of Address at or after From.
type HistoryRequest struct {
	Address chain.PublicKey
	From    Position
	Limit   int
	// ToHeight, unless it is 0, is the last height. It must be final at Threshold.
	ToHeight chain.Height
	// Threshold is that of the entries; 0 selects the node's.
	Threshold chain.Percent
}

// HistoryEntry is an entry with its Transfer, or else the CollectedFees of a block.
type HistoryEntry struct {
	Entry
	Position
	// Time is that of the block.
	Time          chain.Timestamp
	CollectedFees uint64
	// Path is the Merkle path of Entry. A Backend does not set it.
	Path []chain.Hash
}

// HistoryPage is a part of an account's history.
type HistoryPage struct {
	Entries []HistoryEntry
	// Next is the value of From for the next page, or nil after the last page.
	Next *Position
}
