package accountproof

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math/bits"
	"slices"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/chain/codec"
	"github.com/bulrush-network/bulrush/internal/payments/parallel"
	"github.com/bulrush-network/bulrush/internal/payments/radixsort"
)

const (
	// LevelCount is the number of levels of Changes.
	LevelCount = 6
	// activeLevelCount is the number of levels with changes after the last snapshot height. The others are frozen:
	// they have the changes up to a snapshot whose root is not committed yet.
	activeLevelCount = 4
	// firstKeptLevel is the newest level that is frozen at a snapshot height. It absorbs the newer ones.
	firstKeptLevel = 2*activeLevelCount - LevelCount
)

// prefixBitCounts has, for each level, the number of leading key bits that select one of its runs.
var prefixBitCounts = [LevelCount]int{0, 2, 4, 7, 4, 7}

// levelTrees holds one tree per level, from newest to oldest.
type levelTrees [LevelCount]*runTree

// Changes is the preimage of a state root, with the accounts that changed after the base. It is immutable.
//
// A block changes one run of each active level, so all blocks do about the same work. Its height selects one
// key prefix. Its changes are merged into level 0, and the entries with that prefix move on to the next
// level. More levels would lengthen a proof, and fewer would hash an entry more often
// (journal/decisions/ledger-cost.md).
type Changes struct {
	// ActivationHeight is the height of the last state before rules version 2, which is the first base.
	ActivationHeight chain.Height
	BaseHeight       chain.Height

	// activationRoot and baseRoot are the hashes of the summaries at those heights.
	activationRoot, baseRoot chain.Hash
	// created has entries of createdFormat, and changed has those of changedFormat.
	created, changed levelTrees
	// store may be nil.
	store RunStore
}

// NewChanges returns the changes before the first block of rules version 2.
func NewChanges(activation *Summary) *Changes {
	root := activation.ComputeHash()
	return &Changes{ActivationHeight: activation.Height, BaseHeight: activation.Height, activationRoot: root, baseRoot: root}
}

// BlockChanges describes the effect of one block.
type BlockChanges struct {
	// GetChange returns each changed or created account at one position below ChangeCount. The order of GetChangedKey is fastest.
	ChangeCount int
	GetChange   func(position int) (index uint32, balance, counter uint64)
	// NewAddresses are those of the created accounts, from FirstNewIndex on.
	NewAddresses  []chain.PublicKey
	FirstNewIndex uint32
}

// encodeChanged returns sorted entries in the memory of buffers.
func (b *BlockChanges) encodeChanged(buffers *mergeBuffers) []byte {
	items, isSorted := buffers.sorter.AllocateItems(b.ChangeCount), true
	for position := range items {
		index, _, _ := b.GetChange(position)
		items[position] = radixsort.Item{Key: GetChangedKey(index), Position: uint32(position)}
		isSorted = isSorted && items[max(0, position-1)].Key <= items[position].Key
	}
	if !isSorted {
		items = buffers.sorter.SortItems()
	}
	entries := buffers.takeBuffer(len(items) * changedEntrySize)
	for rank, item := range items {
		_, balance, counter := b.GetChange(int(item.Position))
		entry := (*[changedEntrySize]byte)(entries[rank*changedEntrySize:])
		binary.BigEndian.PutUint32(entry[:], item.Key)
		binary.BigEndian.PutUint64(entry[indexSize:], balance)
		binary.BigEndian.PutUint64(entry[indexSize+8:], counter)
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

// AddBlock is AddBlockWithStore for changes without a store, where it cannot fail.
func (c *Changes) AddBlock(commit *chain.Commit, snapshotInterval chain.Height, block *BlockChanges) *Changes {
	next, _ := c.AddBlockWithStore(commit, snapshotInterval, block)
	return next
}

// AddBlockWithStore returns the changes after the block of commit, whose height and snapshot must be set. An error comes from a RunLoader.
func (c *Changes) AddBlockWithStore(commit *chain.Commit, snapshotInterval chain.Height, block *BlockChanges) (*Changes, error) {
	next := *c
	if commit.SnapshotHeight > c.BaseHeight {
		next.BaseHeight, next.baseRoot = commit.SnapshotHeight, commit.SnapshotRoot
		clear(next.created[activeLevelCount:])
		clear(next.changed[activeLevelCount:])
	}
	buffers := mergeBufferPool.Get().(*mergeBuffers)
	defer mergeBufferPool.Put(buffers)
	if commit.Height%snapshotInterval == 0 {
		next.created.freezeLevels(createdFormat, block.encodeCreated(), buffers)
		next.changed.freezeLevels(changedFormat, block.encodeChanged(buffers), buffers)
		return &next, nil
	}
	// The reversal selects each prefix of n bits once in 2^n blocks.
	firstByte := bits.Reverse8(uint8(commit.Height))
	if err := next.created.addEntries(createdFormat, block.encodeCreated(), firstByte, c.store, buffers); err != nil {
		return nil, err
	}
	if err := next.changed.addEntries(changedFormat, block.encodeChanged(buffers), firstByte, c.store, buffers); err != nil {
		return nil, err
	}
	return &next, nil
}

// addEntries merges entries into level 0. In each active level, it moves the entries of the next level's run for firstByte there.
func (l *levelTrees) addEntries(f runFormat, entries []byte, firstByte byte, store RunStore, buffers *mergeBuffers) error {
	entryCount := len(entries) / f.entrySize
	var hashTasks []func()
	for depth := range activeLevelCount {
		prefix := newKeyPrefix(firstByte, depth)
		if depth+1 == activeLevelCount && len(entries) == 0 {
			break
		}
		older, err := new(l[depth].findRun(prefix)).loadEntries()
		if err != nil {
			return err
		}
		merged := f.mergeEntries(older, entries, buffers)
		isChanged, start, end := len(entries) > 0, 0, 0
		if depth+1 < activeLevelCount {
			start, end = f.findPrefixRange(merged, newKeyPrefix(firstByte, depth+1))
		}
		if entries = merged[start:end]; isChanged || len(entries) > 0 {
			kept := bytes.Join([][]byte{merged[:start], merged[end:]}, nil)
			hashTasks = append(hashTasks, func() { l[depth] = l[depth].replaceRun(prefix, store.buildRun(f, depth, kept)) })
		}
	}
	parallel.RunTasks(entryCount, hashTasks...)
	return nil
}

// freezeLevels moves entries and all active levels to the frozen ones, which must be empty. A node that
// restores the snapshot knows only their roots, so no later block changes them.
func (l *levelTrees) freezeLevels(f runFormat, entries []byte, buffers *mergeBuffers) {
	for _, tree := range l[:firstKeptLevel] {
		older := make([]byte, 0, tree.getSize())
		for _, part := range tree.appendRuns(nil) {
			older = append(older, part.entries...)
		}
		entries = f.mergeEntries(older, entries, buffers)
	}
	l[firstKeptLevel] = l[firstKeptLevel].extendRuns(f, firstKeptLevel, bytes.Clone(entries), nil, buffers)
	copy(l[activeLevelCount:], l[firstKeptLevel:activeLevelCount])
	clear(l[:activeLevelCount])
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
	for depth := range LevelCount {
		created, changed := c.created[depth].getRoot(), c.changed[depth].getRoot()
		buffer = append(append(buffer, created[:]...), changed[:]...)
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
	for depth := range LevelCount {
		c.created[depth], c.changed[depth] = newOpaqueTree(chain.ReadHash(reader)), newOpaqueTree(chain.ReadHash(reader))
	}
	return c
}

// OmitEntries returns c as ReadRoots would, which retains none of its memory.
func (c *Changes) OmitEntries() *Changes { return ReadRoots(codec.NewReader(c.AppendRoots(nil))) }

// HasEqualLevel reports whether c and other have the same roots at depth.
func (c *Changes) HasEqualLevel(other *Changes, depth int) bool {
	return c.created[depth].getRoot() == other.created[depth].getRoot() && c.changed[depth].getRoot() == other.changed[depth].getRoot()
}

// GetEntrySizes returns the sizes in bytes of the results of ListEntries.
func (c *Changes) GetEntrySizes(depth int) (created, changed int) {
	return c.created[depth].getSize(), c.changed[depth].getSize()
}

// ListEntries returns the stored form of the level at depth, in parts. Both lists are empty if they are unknown.
func (c *Changes) ListEntries(depth int) (created, changed []RunLoader) {
	return c.created[depth].listLoaders(), c.changed[depth].listLoaders()
}

// AttachEntries returns c with the concatenated results of ListEntries at depth. It fails unless they match the roots.
func (c *Changes) AttachEntries(depth int, created, changed []byte) (*Changes, error) {
	next, empty := *c, (*runTree)(nil)
	next.created[depth] = empty.extendRuns(createdFormat, depth, created, c.store, new(mergeBuffers))
	next.changed[depth] = empty.extendRuns(changedFormat, depth, changed, c.store, new(mergeBuffers))
	if !next.HasEqualLevel(c, depth) {
		return nil, fmt.Errorf("the entries of level %d do not match its roots", depth)
	}
	return &next, nil
}
