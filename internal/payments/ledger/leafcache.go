package ledger

import (
	"encoding/binary"
	"math/bits"
	"slices"

	"lukechampine.com/blake3/guts"

	"github.com/bulrush-network/bulrush/internal/chain"
)

const (
	// A chunk's BLAKE3 hash is the root of a tree over leaves of leafSize bytes.
	leafSize       = guts.ChunkSize
	recordsPerLeaf = leafSize / recordSize
	// leafCost is the cost of reading and hashing one byte of a single leaf, relative to one of a whole chunk.
	leafCost = 3
)

// leafCache makes the cost of a snapshot follow the changed accounts. For each chunk of records in which few change, it keeps the
// chaining values of the leaves, at half a byte per account. The first snapshot after a start computes them.
// It belongs to the goroutine that adds states.
type leafCache struct {
	// layout is the state that chunks describes.
	layout *layout
	// chunks has an element for each full chunk of records.
	chunks []chunkLeaves
	// merged is reusable memory.
	merged [][8]uint32
}

type chunkLeaves struct {
	// values is nil if they are unknown. They are wrong for the leaves with a bit in changedBits.
	values      [][8]uint32
	changedBits []uint64
	// hasManyChanges replaces changedBits.
	hasManyChanges bool
}

// addChunks adds the chunks of g that c does not have. It adds none if chunks are too small to gain from their leaves.
func (c *leafCache) addChunks(g geometry) {
	for g.chunkSize >= 2*leafSize && len(c.chunks) < g.getRecordBytes()/g.chunkSize {
		c.chunks = append(c.chunks, chunkLeaves{changedBits: make([]uint64, (g.chunkSize/leafSize+63)/64)})
	}
}

// addChanges makes c describe next, which is view as a layout.
func (c *leafCache) addChanges(view mergedView, next *layout) {
	if c.layout != view.layout {
		c.chunks = nil
	}
	c.layout = next
	c.addChunks(next.geometry)
	recordsPerChunk := AccountIndex(next.chunkSize / recordSize)
	for number := range c.chunks {
		first := AccountIndex(number) * recordsPerChunk
		// Such a chunk is hashed whole, and a scan of its changes would delay every node at the same height.
		if view.overlay.records.countRecords(first, first+recordsPerChunk) >= next.chunkSize/leafSize {
			c.chunks[number].values, c.chunks[number].hasManyChanges = nil, true
			continue
		}
		for index := range view.overlay.records.listRecords(first, first+recordsPerChunk) {
			leaf := (index - first) / recordsPerLeaf
			c.chunks[number].changedBits[leaf/64] |= 1 << (leaf % 64)
		}
	}
}

// findChunk returns nil for a chunk that is always hashed whole.
func (c *leafCache) findChunk(location chunkRange, chunkSize int) *chunkLeaves {
	if number := location.offset / chunkSize; !location.isAddresses && number < len(c.chunks) {
		return &c.chunks[number]
	}
	return nil
}

// planHashing returns the pacer's cost of hashing a chunk of size bytes, and whether its leaves should be kept. l may be nil.
func (l *chunkLeaves) planHashing(size int) (cost int, keepsLeaves bool) {
	if l == nil || l.hasManyChanges {
		return size, false
	}
	for _, word := range l.changedBits {
		cost += bits.OnesCount64(word) * leafSize * leafCost
	}
	switch {
	case l.values != nil && cost < size:
		return cost, true
	case l.values == nil && cost < size*3/4:
		// The lower limit keeps a chunk near the other from computing all its leaves again and again.
		return size * leafCost / 2, true
	}
	return size, false
}

// hashChunk returns the hash of the chunk of view at location. chunk is memory of its size.
func (c *leafCache) hashChunk(view mergedView, chunk []byte, location chunkRange, pacer *pacer) (chain.Hash, error) {
	leaves := c.findChunk(location, view.layout.chunkSize)
	cost, keepsLeaves := leaves.planHashing(len(chunk))
	if err := pacer.waitForBudget(cost); err != nil {
		return chain.Hash{}, err
	}
	if keepsLeaves && leaves.values != nil {
		return c.hashChangedLeaves(leaves, view, chunk, location)
	}
	if err := view.readChunk(chunk, location); err != nil {
		return chain.Hash{}, err
	}
	clearStamps(chunk, location)
	if keepsLeaves {
		return c.hashAllLeaves(leaves, chunk), nil
	} else if leaves != nil {
		leaves.values, leaves.hasManyChanges = nil, false
		clear(leaves.changedBits)
	}
	return hashChunk(chunk), nil
}

// hashAllLeaves is hashChunk for content without stamps, and keeps its leaves.
func (c *leafCache) hashAllLeaves(leaves *chunkLeaves, chunk []byte) chain.Hash {
	leaves.values = make([][8]uint32, len(chunk)/leafSize)
	for leaf := range leaves.values {
		leaves.hashLeaf(chunk, leaf)
	}
	return c.mergeLeaves(leaves)
}

func (c *leafCache) hashChangedLeaves(leaves *chunkLeaves, view mergedView, chunk []byte, location chunkRange) (chain.Hash, error) {
	var changed []int
	for number, word := range leaves.changedBits {
		for ; word != 0; word &= word - 1 {
			changed = append(changed, 64*number+bits.TrailingZeros64(word))
		}
	}
	first, _ := location.getAccountRange()
	view.layout.prefetchLeaves(first, changed)
	for _, leaf := range changed {
		if err := view.layout.readChunk(chunk[leaf*leafSize:], chunkRange{offset: location.offset + leaf*leafSize, size: leafSize}); err != nil {
			return chain.Hash{}, err
		}
	}
	view.applyOverlay(chunk, location)
	for _, leaf := range changed {
		clearStamps(chunk[leaf*leafSize:][:leafSize], location)
		leaves.hashLeaf(chunk, leaf)
	}
	return c.mergeLeaves(leaves), nil
}

func (l *chunkLeaves) hashLeaf(chunk []byte, leaf int) {
	l.values[leaf] = guts.ChainingValue(guts.CompressSlice(chunk[leaf*leafSize:][:leafSize], &guts.IV, uint64(leaf), 0))
}

// mergeLeaves returns the root of leaves, whose values are all current.
func (c *leafCache) mergeLeaves(leaves *chunkLeaves) (hash chain.Hash) {
	clear(leaves.changedBits)
	c.merged = append(c.merged[:0], leaves.values...)
	root := guts.MergeEigentree(c.merged, &guts.IV, 0)
	root.Flags |= guts.FlagRoot
	for number, word := range guts.ChainingValue(root) {
		binary.LittleEndian.PutUint32(hash[4*number:], word)
	}
	return hash
}

// prefetchLeaves loads both ends of each of leaves, which are those of the chunk that starts with the account first.
func (y *layout) prefetchLeaves(first AccountIndex, leaves []int) {
	for batch := range slices.Chunk(leaves, prefetchBatchSize/2) {
		var indexes indexBatch
		for position, leaf := range batch {
			start := first + AccountIndex(leaf*recordsPerLeaf)
			indexes[2*position], indexes[2*position+1] = start, start+recordsPerLeaf-1
		}
		y.prefetchRecords(indexes[:2*len(batch)])
	}
}
