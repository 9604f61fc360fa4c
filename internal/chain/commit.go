package chain

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"

	"github.com/bulrush-network/bulrush/internal/chain/codec"
	"github.com/bulrush-network/bulrush/types"
)

const (
	// MinCommitSize is the size of an encoded Commit of rules versions 0 and 1.
	MinCommitSize = 8 + 3*32 + 4 + 8 + 32
	// MaxCommitSize is the size of an encoded Commit after epoch 0.
	MaxCommitSize = MinCommitSize + 2*8 + 4 + 4*32
	// extendedFlag is set in the encoded outcome count of a commit with IsExtended.
	extendedFlag = 1 << 31
	// epochFlag is also set if the commit ends with an epoch, which it does after epoch 0.
	epochFlag = 1 << 30
)

// Commit is the result of executing one block. Commits form a hash chain, so
// the commit hash in a unit covers every earlier block and outcome.
type Commit types.Commit

// BeginCommit returns the commit of block without the results of its execution, and with the snapshot of parent.
func (n *Network) BeginCommit(parent *Commit, block *Block) Commit {
	commit := Commit{
		Height: block.Height, BlockID: block.ID, Previous: parent.ComputeHash(),
		SnapshotHeight: parent.SnapshotHeight, SnapshotRoot: parent.SnapshotRoot,
	}
	if block.Rules >= RulesVersion2 {
		epoch := n.GetLatest().FindByHeight(block.Height)
		commit.IsExtended, commit.Time, commit.Epoch = true, block.Time, epoch.Epoch
		commit.NextEpochHash = cmp.Or(block.NextEpochHash, epoch.GetEpochHash())
	}
	return commit
}

// GetGenesisCommit returns the commit at height 0.
func (n *Network) GetGenesisCommit() Commit { return Commit{BlockID: n.ChainID} }

// ComputeHash returns the commit hash.
func (c *Commit) ComputeHash() Hash {
	return sha256.Sum256(c.Append(append(make([]byte, 0, 1+MaxCommitSize), DomainCommit)))
}

// Append appends the canonical encoding.
func (c *Commit) Append(buffer []byte) []byte {
	buffer = binary.BigEndian.AppendUint64(buffer, uint64(c.Height))
	buffer = append(buffer, c.BlockID[:]...)
	buffer = append(buffer, c.Previous[:]...)
	buffer = append(buffer, c.OutcomeRoot[:]...)
	countAndFlag := c.OutcomeCount
	if c.IsExtended {
		countAndFlag |= extendedFlag
	}
	if c.Epoch != 0 {
		countAndFlag |= epochFlag
	}
	buffer = binary.BigEndian.AppendUint32(buffer, countAndFlag)
	buffer = binary.BigEndian.AppendUint64(buffer, uint64(c.SnapshotHeight))
	buffer = append(buffer, c.SnapshotRoot[:]...)
	if !c.IsExtended {
		return buffer
	}
	buffer = binary.BigEndian.AppendUint64(buffer, uint64(c.Time))
	buffer = append(append(buffer, c.NextEpochHash[:]...), c.StateRoot[:]...)
	buffer = binary.BigEndian.AppendUint64(buffer, c.SealEndTime)
	buffer = append(append(buffer, c.SealEndID[:]...), c.SealRoot[:]...)
	if c.Epoch == 0 {
		return buffer
	}
	return binary.BigEndian.AppendUint32(buffer, uint32(c.Epoch))
}

// ReadCommit reads one commit.
func ReadCommit(reader *codec.Reader) Commit {
	commit := Commit{
		Height: Height(reader.ReadUint64()), BlockID: ReadHash(reader), Previous: ReadHash(reader),
		OutcomeRoot: ReadHash(reader), OutcomeCount: reader.ReadUint32(),
		SnapshotHeight: Height(reader.ReadUint64()), SnapshotRoot: ReadHash(reader),
	}
	if commit.OutcomeCount&extendedFlag != 0 {
		commit.OutcomeCount &^= extendedFlag
		commit.IsExtended, commit.Time = true, readTimestamp(reader)
		commit.NextEpochHash, commit.StateRoot = ReadHash(reader), ReadHash(reader)
		commit.SealEndTime, commit.SealEndID, commit.SealRoot = reader.ReadUint64(), ReadHash(reader), ReadHash(reader)
	}
	if commit.IsExtended && commit.OutcomeCount&epochFlag != 0 {
		commit.OutcomeCount &^= epochFlag
		if commit.Epoch = Epoch(reader.ReadUint32()); commit.Epoch == 0 {
			reader.Failf("commit at height %d has the epoch flag, but epoch 0", commit.Height)
		}
	}
	return commit
}
