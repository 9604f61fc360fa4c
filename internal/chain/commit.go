package chain

import (
	"encoding/binary"

	"github.com/bulrush-network/bulrush/internal/chain/codec"
)

// CommitSize is the size of an encoded Commit.
const CommitSize = 8 + 3*32 + 4 + 8 + 32

// Commit is the result of executing one block. Commits form a hash chain, so
// the commit hash in a unit covers every earlier block and outcome.
type Commit struct {
	Height  Height
	BlockID Hash
	// Previous is the hash of the commit at Height-1.
	Previous Hash
	// OutcomeRoot is the Merkle root of the block's OutcomeCount outcomes.
	OutcomeRoot  Hash
	OutcomeCount uint32
	// SnapshotHeight and SnapshotRoot identify the latest snapshot whose root is
	// committed. Both are zero until the first one is.
	SnapshotHeight Height
	SnapshotRoot   Hash
}

// GetGenesisCommit returns the commit at height 0.
func (n *Network) GetGenesisCommit() Commit { return Commit{BlockID: n.ChainID} }

// ComputeHash returns the commit hash.
func (c *Commit) ComputeHash() Hash {
	return HashParts(DomainCommit, c.Append(make([]byte, 0, CommitSize)))
}

// Append appends the canonical encoding.
func (c *Commit) Append(buffer []byte) []byte {
	buffer = binary.BigEndian.AppendUint64(buffer, uint64(c.Height))
	buffer = append(buffer, c.BlockID[:]...)
	buffer = append(buffer, c.Previous[:]...)
	buffer = append(buffer, c.OutcomeRoot[:]...)
	buffer = binary.BigEndian.AppendUint32(buffer, c.OutcomeCount)
	buffer = binary.BigEndian.AppendUint64(buffer, uint64(c.SnapshotHeight))
	return append(buffer, c.SnapshotRoot[:]...)
}

// ReadCommit reads one commit.
func ReadCommit(reader *codec.Reader) Commit {
	return Commit{
		Height: Height(reader.ReadUint64()), BlockID: ReadHash(reader), Previous: ReadHash(reader),
		OutcomeRoot: ReadHash(reader), OutcomeCount: reader.ReadUint32(),
		SnapshotHeight: Height(reader.ReadUint64()), SnapshotRoot: ReadHash(reader),
	}
}
