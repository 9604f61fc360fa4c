package accountproof

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"math"
	"sort"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/chain/codec"
	"github.com/bulrush-network/bulrush/internal/payments/transfer"
)

// pageStride is the number of entries between the starts of two pages. A page also has the first entry
// of the next one, so one page shows the absence of a key. Such a page of records fills four SHA-256 blocks.
const pageStride = 11

// runFormat describes entries that consist of a key of at least 4 bytes and a value.
type runFormat struct{ keySize, entrySize int }

var (
	// createdFormat maps an address to its account index.
	createdFormat = runFormat{keySize: addressSize, entrySize: addressSize + indexSize}
	// changedFormat maps an account index to its record.
	changedFormat = runFormat{keySize: indexSize, entrySize: indexSize + RecordSize}
)

// run is an immutable list of entries in ascending order of their keys, with a Merkle tree over its pages.
type run struct {
	// root is zero for an empty run.
	root    chain.Hash
	entries []byte
	// tree is nil if the run is empty, or if only its root is known.
	tree *transfer.Tree
}

func (f runFormat) countPages(entries []byte) int {
	return max(1, (len(entries)/f.entrySize+pageStride-2)/pageStride)
}

func (f runFormat) getPage(entries []byte, pageIndex int) []byte {
	entries = entries[pageIndex*pageStride*f.entrySize:]
	return entries[:min(len(entries), (pageStride+1)*f.entrySize)]
}

// buildRun returns the run of entries, which it retains.
func (f runFormat) buildRun(entries []byte) run {
	if len(entries) == 0 {
		return run{}
	}
	// A leaf needs no prefix, because the root of the tree fixes its shape.
	leaves := make([]chain.Hash, f.countPages(entries))
	for pageIndex := range leaves {
		leaves[pageIndex] = sha256.Sum256(f.getPage(entries, pageIndex))
	}
	tree := transfer.BuildTree(leaves)
	return run{root: tree.GetRoot(), entries: entries, tree: tree}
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
	for ; len(newer) > 0; newer = newer[f.entrySize:] {
		// Most comparisons end at the first 4 bytes.
		end, keyPrefix := 0, binary.BigEndian.Uint32(newer)
		for end < len(older) && binary.BigEndian.Uint32(older[end:]) < keyPrefix {
			end += f.entrySize
		}
		replacedSize := 0
		for ; end < len(older) && binary.BigEndian.Uint32(older[end:]) == keyPrefix; end += f.entrySize {
			if order := f.compareKeys(older[end:], newer); order == 0 {
				replacedSize = f.entrySize
				break
			} else if order > 0 {
				break
			}
		}
		merged = append(append(merged, older[:end]...), newer[:f.entrySize]...)
		older = older[end+replacedSize:]
	}
	return append(merged, older...)
}

// extendRun returns older with the entries of newer.
func (f runFormat) extendRun(older run, newer []byte) run {
	if len(newer) == 0 {
		return older
	}
	return f.buildRun(f.mergeEntries(older.entries, newer))
}

// findValue returns the value of key in page, or nil.
func (f runFormat) findValue(page, key []byte) []byte {
	for ; len(page) > 0; page = page[f.entrySize:] {
		if f.compareKeys(page, key) == 0 {
			return page[f.keySize:f.entrySize]
		}
	}
	return nil
}

// proveKey appends the page that covers key, with its path, and returns the value of key or nil.
func (w *proofWriter) proveKey(f runFormat, r *run, key []byte) (value []byte) {
	if r.root == (chain.Hash{}) {
		return nil
	}
	if r.tree == nil {
		w.recordError(ErrChangesUnknown)
		return nil
	}
	pageCount := f.countPages(r.entries)
	pageIndex := sort.Search(pageCount-1, func(index int) bool { return f.compareKeys(f.getPage(r.entries, index+1), key) > 0 })
	page := f.getPage(r.entries, pageIndex)
	w.encoded = append(codec.AppendCount(w.encoded, len(page)/f.entrySize), page...)
	w.encoded = binary.AppendUvarint(binary.AppendUvarint(w.encoded, uint64(pageIndex)), uint64(pageCount))
	w.appendPath(r.tree.GetPath(pageIndex))
	return f.findValue(page, key)
}

// verifyKey reads what proveKey appended for the run with root.
func (r proofReader) verifyKey(f runFormat, root chain.Hash, key []byte) (value []byte) {
	if root == (chain.Hash{}) {
		return nil
	}
	page := r.ReadBytes(r.ReadCount(pageStride+1, f.entrySize) * f.entrySize)
	pageIndex, pageCount := uint32(r.ReadUvarint(math.MaxUint32)), uint32(r.ReadUvarint(math.MaxUint32))
	if !transfer.VerifyPath(root, sha256.Sum256(page), pageIndex, pageCount, r.readPath()) || len(page) == 0 {
		r.Failf("page %d of %d does not match the root of its changes", pageIndex, pageCount)
		return nil
	}
	if pageIndex > 0 && f.compareKeys(key, page) < 0 || pageIndex < pageCount-1 && f.compareKeys(key, page[len(page)-f.entrySize:]) > 0 {
		r.Failf("page %d of %d does not cover the key %x", pageIndex, pageCount, key)
		return nil
	}
	return f.findValue(page, key)
}
