package accountproof

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/chain/codec"
)

const (
	// LevelCount is the number of levels of Changes.
	LevelCount = 6
	// frozenLevel has the changes up to a snapshot whose root is not committed yet.
	frozenLevel = LevelCount - 1
)

// level holds the accounts that consecutive blocks created, and the last records of those that they changed.
type level struct{ created, changed run }

// Changes is the preimage of a state root, with the accounts that changed after the base. It is immutable.
//
// Each block is merged into level 0. Every radix^n blocks, the levels below n are merged into level n. The radix
// is the fifth root of the snapshot interval, 4 by default. At a snapshot height they all become the frozen
// level, which is dropped when that snapshot becomes the base. More levels would lengthen a proof, and fewer
// would hash an entry more often (journal/decisions/account-proofs.md).
type Changes struct {
	// ActivationHeight is the height of the last state before rules version 2, which is the first base.
	ActivationHeight chain.Height
	BaseHeight       chain.Height

	// activationRoot and baseRoot are the hashes of the summaries at those heights.
	activationRoot, baseRoot chain.Hash
	// levels is ordered from newest to oldest.
	levels [LevelCount]level
}

// NewChanges returns the changes before the first block of rules version 2.
func NewChanges(activation *Summary) *Changes {
	root := activation.ComputeHash()
	return &Changes{ActivationHeight: activation.Height, BaseHeight: activation.Height, activationRoot: root, baseRoot: root}
}

// BlockChanges describes the effect of one block.
type BlockChanges struct {
	// GetChange returns each changed or created account at one position below ChangeCount.
	ChangeCount int
	GetChange   func(position int) (index uint32, balance, counter uint64)
	// NewAddresses are those of the created accounts, from FirstNewIndex on.
	NewAddresses  []chain.PublicKey
	FirstNewIndex uint32
}

func (b *BlockChanges) encodeChanged() []byte {
	order := make([]uint64, b.ChangeCount)
	for position := range order {
		index, _, _ := b.GetChange(position)
		order[position] = uint64(index)<<32 | uint64(position)
	}
	slices.Sort(order)
	entries := make([]byte, 0, len(order)*changedFormat.entrySize)
	for _, item := range order {
		index, balance, counter := b.GetChange(int(uint32(item)))
		entries = binary.BigEndian.AppendUint32(entries, index)
		entries = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(entries, balance), counter)
	}
	return entries
}

func (b *BlockChanges) encodeCreated() []byte {
	entries := make([][]byte, len(b.NewAddresses))
	for position, address := range b.NewAddresses {
		entries[position] = binary.BigEndian.AppendUint32(address[:], b.FirstNewIndex+uint32(position))
	}
	slices.SortFunc(entries, bytes.Compare)
	return slices.Concat(entries...)
}

// AddBlock returns the changes after the block of commit, whose height and snapshot must be set.
func (c *Changes) AddBlock(commit *chain.Commit, snapshotInterval chain.Height, block *BlockChanges) *Changes {
	next := *c
	if commit.SnapshotHeight > c.BaseHeight {
		next.BaseHeight, next.baseRoot, next.levels[frozenLevel] = commit.SnapshotHeight, commit.SnapshotRoot, level{}
	}
	created, changed := block.encodeCreated(), block.encodeChanged()
	target := getTargetLevel(commit.Height, snapshotInterval)
	for depth := range target {
		created = createdFormat.mergeEntries(next.levels[depth].created.entries, created)
		changed = changedFormat.mergeEntries(next.levels[depth].changed.entries, changed)
		next.levels[depth] = level{}
	}
	extended := &next.levels[target]
	extended.created, extended.changed = createdFormat.extendRun(extended.created, created), changedFormat.extendRun(extended.changed, changed)
	return &next
}

// getTargetLevel returns the level that absorbs the block at height and all lower levels.
func getTargetLevel(height, snapshotInterval chain.Height) (depth int) {
	offset, radix := height%snapshotInterval, chain.Height(2)
	if offset == 0 {
		return frozenLevel
	}
	for radix*radix*radix*radix*radix < snapshotInterval {
		radix++
	}
	// offset is below the fifth power, so depth is below frozenLevel.
	for ; offset%radix == 0; offset /= radix {
		depth++
	}
	return depth
}

// ComputeStateRoot returns the value of chain.Commit.StateRoot.
func (c *Changes) ComputeStateRoot() chain.Hash {
	return chain.HashParts(stateRootPrefix, c.AppendRoots(make([]byte, 0, RootsSize)))
}

// RootsSize is the size of the output of AppendRoots.
const RootsSize = 2*8 + (2+2*LevelCount)*hashSize

// AppendRoots appends the preimage of the state root.
func (c *Changes) AppendRoots(buffer []byte) []byte {
	buffer = append(binary.BigEndian.AppendUint64(buffer, uint64(c.ActivationHeight)), c.activationRoot[:]...)
	buffer = append(binary.BigEndian.AppendUint64(buffer, uint64(c.BaseHeight)), c.baseRoot[:]...)
	for depth := range c.levels {
		buffer = append(append(buffer, c.levels[depth].created.root[:]...), c.levels[depth].changed.root[:]...)
	}
	return buffer
}

// ReadRoots reads the output of AppendRoots. The entries of the result are unknown. Without them, AddBlock
// may follow only if the roots are those at a snapshot height.
func ReadRoots(reader *codec.Reader) *Changes {
	c := &Changes{
		ActivationHeight: chain.Height(reader.ReadUint64()), activationRoot: chain.ReadHash(reader),
		BaseHeight: chain.Height(reader.ReadUint64()), baseRoot: chain.ReadHash(reader),
	}
	for depth := range c.levels {
		c.levels[depth] = level{created: run{root: chain.ReadHash(reader)}, changed: run{root: chain.ReadHash(reader)}}
	}
	return c
}

// OmitEntries returns c as ReadRoots would, which retains none of its memory.
func (c *Changes) OmitEntries() *Changes { return ReadRoots(codec.NewReader(c.AppendRoots(nil))) }

// HasEqualLevel reports whether c and other have the same roots at depth.
func (c *Changes) HasEqualLevel(other *Changes, depth int) bool {
	a, b := &c.levels[depth], &other.levels[depth]
	return a.created.root == b.created.root && a.changed.root == b.changed.root
}

// GetEntries returns the stored form of the level at depth. Both lists are empty if they are unknown.
func (c *Changes) GetEntries(depth int) (created, changed []byte) {
	return c.levels[depth].created.entries, c.levels[depth].changed.entries
}

// AttachEntries returns c with the results of GetEntries at depth, which it retains. It fails unless they match the roots.
func (c *Changes) AttachEntries(depth int, created, changed []byte) (*Changes, error) {
	next := *c
	next.levels[depth] = level{created: createdFormat.buildRun(created), changed: changedFormat.buildRun(changed)}
	if !next.HasEqualLevel(c, depth) {
		return nil, fmt.Errorf("the entries of level %d do not match its roots", depth)
	}
	return &next, nil
}
