package accountproof

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"math"
	"math/bits"
	"sort"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/chain/codec"
	"github.com/bulrush-network/bulrush/internal/crypto/shabatch"
	"github.com/bulrush-network/bulrush/internal/payments/transfer"
)

// A run is cut into pages. The encoding of a page is its size, its entries, and the key that follows them,
// if any, padded with zeros. So one page shows the absence of a key.
//
// A group is a full binary tree over the SHA-256 digests of groupSize pages, padded with zero hashes. A
// transfer.Tree covers the groups. Only that tree is kept in memory.
const (
	groupDepth = 3
	groupSize  = 1 << groupDepth

	changedEntrySize = indexSize + RecordSize
)

// runFormat describes entries that consist of a key and a value. A page takes three blocks of SHA-256.
type runFormat struct{ keySize, entrySize, entriesPerPage int }

var (
	// createdFormat maps an address to its account index.
	createdFormat = runFormat{keySize: addressSize, entrySize: addressSize + indexSize, entriesPerPage: 4}
	// changedFormat maps the GetChangedKey of an account to its record.
	changedFormat = runFormat{keySize: indexSize, entrySize: changedEntrySize, entriesPerPage: 8}
)

// GetChangedKey reverses the bits of index, so that any range of accounts is divided evenly among the key prefixes.
func GetChangedKey(index uint32) uint32 { return bits.Reverse32(index) }

func encodeChangedKey(index uint32) []byte {
	return binary.BigEndian.AppendUint32(nil, GetChangedKey(index))
}

// run is an immutable list of entries in ascending order of their keys.
type run struct {
	// root is zero for an empty run.
	root chain.Hash
	// entries is nil if load is set, which happens only in the last active level and its frozen copy.
	entries []byte
	load    RunLoader
	// size is that of the entries.
	size int
	// groups is nil if the run is empty.
	groups *transfer.Tree
}

// getPageStride returns the size of the entries of a full page.
func (f runFormat) getPageStride() int { return f.entriesPerPage * f.entrySize }

func (f runFormat) getPageSize() int { return 1 + f.getPageStride() + f.keySize }

func (f runFormat) countPages(entries []byte) int {
	return (len(entries) + f.getPageStride() - 1) / f.getPageStride()
}

func (f runFormat) fillPage(encoded, entries []byte, pageIndex int) {
	size := copy(encoded[1:], entries[pageIndex*f.getPageStride():])
	encoded[0] = byte(size)
	clear(encoded[1+size:])
}

// hashPages fills hashes with the digests of the pages from firstPage on, followed by zero hashes.
func (f runFormat) hashPages(hashes []chain.Hash, entries []byte, firstPage int) {
	count := min(len(hashes), f.countPages(entries)-firstPage)
	shabatch.HashMessages(hashes[:count], f.getPageSize(), func(index int, encoded []byte) { f.fillPage(encoded, entries, firstPage+index) })
	clear(hashes[count:])
}

// hashPairs replaces an even number of hashes by the digests of their pairs.
func hashPairs(hashes []chain.Hash) []chain.Hash {
	parents := hashes[:len(hashes)/2]
	shabatch.HashMessages(parents, 2*hashSize, func(index int, message []byte) {
		*(*chain.Hash)(message), *(*chain.Hash)(message[hashSize:]) = hashes[2*index], hashes[2*index+1]
	})
	return parents
}

// buildRun returns the run of entries, which it retains.
func (f runFormat) buildRun(entries []byte) run {
	if len(entries) == 0 {
		return run{}
	}
	const groupsPerStep = 32
	var buffer [groupsPerStep * groupSize]chain.Hash
	groups := make([]chain.Hash, (f.countPages(entries)+groupSize-1)/groupSize)
	for first := 0; first < len(groups); first += groupsPerStep {
		hashes := buffer[:groupSize*min(groupsPerStep, len(groups)-first)]
		f.hashPages(hashes, entries, first*groupSize)
		for range groupDepth {
			hashes = hashPairs(hashes)
		}
		copy(groups[first:], hashes)
	}
	tree := transfer.BuildTree(groups)
	return run{root: tree.GetRoot(), entries: entries, size: len(entries), groups: tree}
}

// compareKeys compares the keys at the starts of a and b.
func (f runFormat) compareKeys(a, b []byte) int { return bytes.Compare(a[:f.keySize], b[:f.keySize]) }

// splitPage returns the entries of p, and the key that follows them or nil.
func (f runFormat) splitPage(p []byte) (entries, nextKey []byte) {
	if int(p[0]) >= len(p)-1 {
		return p[1 : 1+f.getPageStride()], p[1+f.getPageStride():]
	}
	return p[1 : 1+p[0]], nil
}

// findValue returns the value of key in p, or nil.
func (f runFormat) findValue(p []byte, key []byte) []byte {
	for entries, _ := f.splitPage(p); len(entries) >= f.entrySize; entries = entries[f.entrySize:] {
		if f.compareKeys(entries, key) == 0 {
			return entries[f.keySize:f.entrySize]
		}
	}
	return nil
}

// provePage appends the page of r that covers key, with its path, and returns the value of key or nil.
func (w *proofWriter) provePage(f runFormat, r run, key []byte) (value []byte) {
	entries, err := r.loadEntries()
	w.recordError(err)
	if w.encoded = codec.AppendBool(w.encoded, len(entries) > 0); len(entries) == 0 {
		return nil
	}
	pageCount := f.countPages(entries)
	pageIndex := sort.Search(pageCount-1, func(index int) bool { return f.compareKeys(entries[(index+1)*f.getPageStride():], key) > 0 })
	covering := make([]byte, f.getPageSize())
	f.fillPage(covering, entries, pageIndex)
	w.encoded = binary.AppendUvarint(append(w.encoded, covering...), uint64(pageIndex))
	w.encoded = binary.AppendUvarint(w.encoded, uint64((pageCount+groupSize-1)/groupSize))
	hashes := make([]chain.Hash, groupSize)
	f.hashPages(hashes, entries, pageIndex/groupSize*groupSize)
	for position := pageIndex % groupSize; len(hashes) > 1; position, hashes = position/2, hashPairs(hashes) {
		w.encoded = append(w.encoded, hashes[position^1][:]...)
	}
	w.appendPath(r.groups.GetPath(pageIndex / groupSize))
	return f.findValue(covering, key)
}

// readPage reads what provePage appended. The caller must check the root of the run.
func (r proofReader) readPage(f runFormat, key []byte) (value []byte, root chain.Hash) {
	if hasEntries := r.ReadBool(); !hasEntries {
		return nil, chain.Hash{}
	}
	covering := make([]byte, f.getPageSize())
	r.ReadInto(covering)
	pageIndex, groupCount := uint32(r.ReadUvarint(math.MaxUint32)), uint32(r.ReadUvarint(math.MaxUint32))
	node := chain.Hash(sha256.Sum256(covering))
	for depth := range groupDepth {
		var pair [2]chain.Hash
		side := pageIndex >> depth % 2
		pair[side], pair[1-side] = node, chain.ReadHash(r.Reader)
		node = hashPairs(pair[:])[0]
	}
	root, isComplete := transfer.ComputePathRoot(node, pageIndex/groupSize, groupCount, r.readPath())
	if !isComplete {
		r.Failf("the path of page %d does not fit %d groups", pageIndex, groupCount)
	}
	if _, nextKey := f.splitPage(covering); pageIndex > 0 && f.compareKeys(key, covering[1:]) < 0 || nextKey != nil && f.compareKeys(key, nextKey) >= 0 {
		r.Failf("page %d does not cover the key %x", pageIndex, key)
	}
	return f.findValue(covering, key), root
}
