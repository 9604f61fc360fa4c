package accountproof

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"math"
	"sort"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/crypto/shabatch"
	"github.com/bulrush-network/bulrush/internal/payments/transfer"
)

// A run is cut into pages. The encoding of a page is its size, its entries, and the key that follows them,
// if any, padded with zeros. So one page shows the absence of a key.
//
// A group is a full binary tree over the SHA-256 digests of groupSize pages, padded with zero hashes. A
// transfer.Tree covers the groups. Only that tree is kept in memory.
const (
	pageContentSize = 104
	pageSize        = 1 + pageContentSize
	groupDepth      = 3
	groupSize       = 1 << groupDepth

	changedEntrySize = indexSize + RecordSize
)

type page [pageSize]byte

// runFormat describes entries that consist of a key and a value. Some entries and one key fill pageContentSize.
type runFormat struct{ keySize, entrySize int }

var (
	// createdFormat maps an address to its account index.
	createdFormat = runFormat{keySize: addressSize, entrySize: addressSize + indexSize}
	// changedFormat maps an account index to its record.
	changedFormat = runFormat{keySize: indexSize, entrySize: changedEntrySize}
)

// run is an immutable list of entries in ascending order of their keys.
type run struct {
	// root is zero for an empty run.
	root    chain.Hash
	entries []byte
	// groups is nil if the run is empty, or if only its root is known.
	groups *transfer.Tree
}

// getPageStride returns the size of the entries of a full page.
func (f runFormat) getPageStride() int { return pageContentSize - f.keySize }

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
	shabatch.HashMessages(hashes[:count], pageSize, func(index int, encoded []byte) { f.fillPage(encoded, entries, firstPage+index) })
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
	return run{root: tree.GetRoot(), entries: entries, groups: tree}
}

// compareKeys compares the keys at the starts of a and b.
func (f runFormat) compareKeys(a, b []byte) int { return bytes.Compare(a[:f.keySize], b[:f.keySize]) }

// mergeEntries returns the sorted union of two sorted lists. For an equal key it has the entry of newer.
func (f runFormat) mergeEntries(older, newer []byte) []byte {
	if len(older) == 0 {
		return newer
	} else if len(newer) == 0 {
		return older
	}
	merged := make([]byte, 0, len(older)+len(newer))
	if f == changedFormat {
		merged, older, newer = mergeChanged(merged[:cap(merged)], older, newer)
	}
	// No address is created twice.
	for len(older) > 0 && len(newer) > 0 {
		if f.compareKeys(newer, older) < 0 {
			older, newer = newer, older
		}
		merged, older = append(merged, older[:f.entrySize]...), older[f.entrySize:]
	}
	return append(append(merged, older...), newer...)
}

// mergeChanged merges into buffer until one list ends, and returns what remains of both. It runs about ten
// times per transfer, so it has a constant entry size and no branch that depends on the keys.
func mergeChanged(buffer, older, newer []byte) (merged, olderRest, newerRest []byte) {
	type entry = [changedEntrySize]byte
	size, olderOffset, newerOffset := 0, 0, 0
	for ; olderOffset < len(older) && newerOffset < len(newer); size += changedEntrySize {
		candidates := [2]*entry{(*entry)(newer[newerOffset:]), (*entry)(older[olderOffset:])}
		difference := uint64(binary.BigEndian.Uint32(candidates[1][:])) - uint64(binary.BigEndian.Uint32(candidates[0][:]))
		isOlderFirst, isNewerFirst := difference>>63, -difference>>63
		*(*entry)(buffer[size:]) = *candidates[isOlderFirst]
		olderOffset += int(1-isNewerFirst) * changedEntrySize
		newerOffset += int(1-isOlderFirst) * changedEntrySize
	}
	return buffer[:size], older[olderOffset:], newer[newerOffset:]
}

// extendRun returns older with the entries of newer.
func (f runFormat) extendRun(older run, newer []byte) run {
	if len(newer) == 0 {
		return older
	}
	return f.buildRun(f.mergeEntries(older.entries, newer))
}

// splitPage returns the entries of p, and the key that follows them or nil.
func (f runFormat) splitPage(p *page) (entries, nextKey []byte) {
	if int(p[0]) >= pageContentSize {
		return p[1 : 1+f.getPageStride()], p[1+f.getPageStride():]
	}
	return p[1 : 1+p[0]], nil
}

// findValue returns the value of key in p, or nil.
func (f runFormat) findValue(p *page, key []byte) []byte {
	for entries, _ := f.splitPage(p); len(entries) >= f.entrySize; entries = entries[f.entrySize:] {
		if f.compareKeys(entries, key) == 0 {
			return entries[f.keySize:f.entrySize]
		}
	}
	return nil
}

// proveKey appends the page that covers key, with its path, and returns the value of key or nil.
func (w *proofWriter) proveKey(f runFormat, r *run, key []byte) (value []byte) {
	if r.root == (chain.Hash{}) {
		return nil
	}
	if r.groups == nil {
		w.recordError(ErrChangesUnknown)
		return nil
	}
	pageCount := f.countPages(r.entries)
	pageIndex := sort.Search(pageCount-1, func(index int) bool { return f.compareKeys(r.entries[(index+1)*f.getPageStride():], key) > 0 })
	var covering page
	f.fillPage(covering[:], r.entries, pageIndex)
	w.encoded = binary.AppendUvarint(append(w.encoded, covering[:]...), uint64(pageIndex))
	w.encoded = binary.AppendUvarint(w.encoded, uint64((pageCount+groupSize-1)/groupSize))
	hashes := make([]chain.Hash, groupSize)
	f.hashPages(hashes, r.entries, pageIndex/groupSize*groupSize)
	for position := pageIndex % groupSize; len(hashes) > 1; position, hashes = position/2, hashPairs(hashes) {
		w.encoded = append(w.encoded, hashes[position^1][:]...)
	}
	w.appendPath(r.groups.GetPath(pageIndex / groupSize))
	return f.findValue(&covering, key)
}

// verifyKey reads what proveKey appended for the run with root.
func (r proofReader) verifyKey(f runFormat, root chain.Hash, key []byte) (value []byte) {
	if root == (chain.Hash{}) {
		return nil
	}
	var covering page
	r.ReadInto(covering[:])
	pageIndex, groupCount := uint32(r.ReadUvarint(math.MaxUint32)), uint32(r.ReadUvarint(math.MaxUint32))
	node := chain.Hash(sha256.Sum256(covering[:]))
	for depth := range groupDepth {
		pair, side := make([]chain.Hash, 2), pageIndex>>depth%2
		pair[side], pair[1-side] = node, chain.ReadHash(r.Reader)
		node = hashPairs(pair)[0]
	}
	if !transfer.VerifyPath(root, node, pageIndex/groupSize, groupCount, r.readPath()) {
		r.Failf("page %d does not match the root of its changes", pageIndex)
		return nil
	}
	if _, nextKey := f.splitPage(&covering); pageIndex > 0 && f.compareKeys(key, covering[1:]) < 0 || nextKey != nil && f.compareKeys(key, nextKey) >= 0 {
		r.Failf("page %d does not cover the key %x", pageIndex, key)
		return nil
	}
	return f.findValue(&covering, key)
}
