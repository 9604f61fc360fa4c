package blockindex

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/subtle"
	"encoding/binary"
	"iter"
	"runtime"
	"slices"

	"github.com/bulrush-network/bulrush/internal/chain"
)

// An entry is a uint64: a 40-bit keyed hash above a 24-bit offset from the first
// height of its table or segment. Entries sort by hash, then by height.
const (
	offsetBits = 24
	offsetMask = 1<<offsetBits - 1
	bucketBits = 16
)

// Key is a transfer id or an address.
type Key = [32]byte

// hashKey is the secret of the hash function.
type hashKey [aes.BlockSize]byte

// hasher computes the AES-128 CBC-MAC of a Key, a pseudorandom function for
// inputs of one length. It is not safe for concurrent use.
type hasher struct {
	cipher cipher.Block
	state  [aes.BlockSize]byte
}

// computeHash returns the hash in the position that it has in an entry.
func (h *hasher) computeHash(key *Key) uint64 {
	copy(h.state[:], key[:aes.BlockSize])
	h.cipher.Encrypt(h.state[:], h.state[:])
	subtle.XORBytes(h.state[:], h.state[:], key[aes.BlockSize:])
	h.cipher.Encrypt(h.state[:], h.state[:])
	return binary.BigEndian.Uint64(h.state[:]) &^ offsetMask
}

// heightRange is the half-open range [first, end).
type heightRange struct{ first, end chain.Height }

// table is a chained hash table over the entries of consecutive blocks. The
// bucket is a prefix of the hash, so the buckets are in sorted order.
type table struct {
	heightRange
	entries []uint64
	// heads and links hold an index into entries plus 1, or 0 at the end of a
	// chain. Chains run from the newest entry to the oldest.
	heads []uint32
	links []uint32
}

// newTable reserves memory for about entryCount entries.
func newTable(first chain.Height, entryCount int) *table {
	// The last block exceeds entryCount.
	capacity := entryCount + entryCount/16
	return &table{
		heightRange: heightRange{first, first}, heads: make([]uint32, 1<<bucketBits),
		entries: make([]uint64, 0, capacity), links: make([]uint32, 0, capacity),
	}
}

// resetTable empties the table and keeps its memory.
func (t *table) resetTable(first chain.Height) {
	t.heightRange, t.entries, t.links = heightRange{first, first}, t.entries[:0], t.links[:0]
	clear(t.heads)
}

// addBlock adds the hashes of the block at t.end, each one once.
func (t *table) addBlock(hashes []uint64) {
	blockStart := uint32(len(t.entries))
	// A loop of only loads overlaps its cache misses, which the loop below does not.
	var loaded uint32
	for _, hash := range hashes {
		loaded ^= t.heads[hash>>(64-bucketBits)]
	}
	runtime.KeepAlive(loaded)
	for _, hash := range hashes {
		entry, head := hash|uint64(t.end-t.first), &t.heads[hash>>(64-bucketBits)]
		link := *head
		for link > blockStart && t.entries[link-1] != entry {
			link = t.links[link-1]
		}
		if link <= blockStart {
			t.entries, t.links = append(t.entries, entry), append(t.links, *head)
			*head = uint32(len(t.entries))
		}
	}
	t.end++
}

// appendHeights appends, in ascending order, the heights of hash at or above from.
func (t *table) appendHeights(heights []chain.Height, hash uint64, from chain.Height) []chain.Height {
	start := len(heights)
	for link := t.heads[hash>>(64-bucketBits)]; link != 0; link = t.links[link-1] {
		entry := t.entries[link-1]
		if height := t.first + chain.Height(entry&offsetMask); entry&^offsetMask == hash && height >= from {
			heights = append(heights, height)
		}
	}
	slices.Reverse(heights[start:])
	return heights
}

// iterateSorted yields the entries in ascending order. It distributes them by
// bucket instead of following the chains, where each step is a cache miss.
func (t *table) iterateSorted() iter.Seq2[uint64, error] {
	return func(yield func(uint64, error) bool) {
		offsets, distributed := make([]uint32, len(t.heads)+1), make([]uint64, len(t.entries))
		for _, entry := range t.entries {
			offsets[1+entry>>(64-bucketBits)]++
		}
		for bucket := range t.heads {
			offsets[bucket+1] += offsets[bucket]
		}
		for _, entry := range t.entries {
			offset := &offsets[entry>>(64-bucketBits)]
			distributed[*offset] = entry
			*offset++
		}
		var start uint32
		for _, end := range offsets[:len(t.heads)] {
			slices.Sort(distributed[start:end])
			for ; start < end; start++ {
				if !yield(distributed[start], nil) {
					return
				}
			}
		}
	}
}
