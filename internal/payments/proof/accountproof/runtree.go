package accountproof

import (
	"bytes"
	"crypto/sha256"
	"sort"

	"github.com/bulrush-network/bulrush/internal/chain"
)

// keyPrefix is the first bitCount bits of a key. They are the lowest bits of value.
type keyPrefix struct{ value, bitCount int }

// newKeyPrefix returns the prefix of the run for the keys with firstByte, in the level at depth.
func newKeyPrefix(firstByte byte, depth int) keyPrefix {
	return keyPrefix{value: int(firstByte) >> (8 - prefixBitCounts[depth]), bitCount: prefixBitCounts[depth]}
}

func (p keyPrefix) splitFirstBit() (bit int, rest keyPrefix) {
	return p.value >> (p.bitCount - 1) & 1, keyPrefix{value: p.value, bitCount: p.bitCount - 1}
}

// findPrefixRange returns the offsets in entries between which the keys have prefix.
func (f runFormat) findPrefixRange(entries []byte, prefix keyPrefix) (start, end int) {
	findOffset := func(value int) int {
		isReached := func(index int) bool { return int(entries[index*f.entrySize])>>(8-prefix.bitCount) >= value }
		return f.entrySize * sort.Search(len(entries)/f.entrySize, isReached)
	}
	return findOffset(prefix.value), findOffset(prefix.value + 1)
}

// runTree is an immutable binary Merkle tree with one run per key prefix. A tree without entries is nil, and its root is zero.
type runTree struct {
	// run has the root of this tree, and the size of all its entries, which is 0 if only the root is known. Its other fields are set only in a leaf.
	run
	children [2]*runTree
}

// newOpaqueTree returns the tree with root, whose entries are unknown.
func newOpaqueTree(root chain.Hash) *runTree {
	if root == (chain.Hash{}) {
		return nil
	}
	return &runTree{run: run{root: root}}
}

func (t *runTree) getRoot() chain.Hash {
	if t == nil {
		return chain.Hash{}
	}
	return t.root
}

func (t *runTree) getSize() int {
	if t == nil {
		return 0
	}
	return t.size
}

func (t *runTree) getChildren() [2]*runTree {
	if t == nil {
		return [2]*runTree{}
	}
	return t.children
}

func hashChildren(roots [2]chain.Hash) chain.Hash {
	if roots == [2]chain.Hash{} {
		return chain.Hash{}
	}
	return sha256.Sum256(append(append(make([]byte, 0, 2*hashSize), roots[0][:]...), roots[1][:]...))
}

func (t *runTree) findRun(prefix keyPrefix) run {
	if t == nil {
		return run{}
	} else if prefix.bitCount == 0 {
		return t.run
	}
	bit, rest := prefix.splitFirstBit()
	return t.children[bit].findRun(rest)
}

func (t *runTree) replaceRun(prefix keyPrefix, replacement run) *runTree {
	next := &runTree{run: replacement}
	if prefix.bitCount > 0 {
		bit, rest := prefix.splitFirstBit()
		children := t.getChildren()
		children[bit] = children[bit].replaceRun(rest, replacement)
		root := hashChildren([2]chain.Hash{children[0].getRoot(), children[1].getRoot()})
		*next = runTree{run: run{root: root, size: children[0].getSize() + children[1].getSize()}, children: children}
	}
	if next.size == 0 {
		return nil
	}
	return next
}

// extendRuns returns t, a tree of the level at depth, with entries of any prefix. entries must not be memory of buffers, and no run of t may be stored.
func (t *runTree) extendRuns(f runFormat, depth int, entries []byte, store RunStore, buffers *mergeBuffers) *runTree {
	for value := range 1 << prefixBitCounts[depth] {
		prefix := keyPrefix{value: value, bitCount: prefixBitCounts[depth]}
		if start, end := f.findPrefixRange(entries, prefix); start < end {
			t = t.replaceRun(prefix, store.buildRun(f, depth, bytes.Clone(f.mergeEntries(t.findRun(prefix).entries, entries[start:end], buffers))))
		}
	}
	return t
}

// appendRuns appends each run that has entries, in ascending order.
func (t *runTree) appendRuns(runs []*run) []*run {
	if t == nil {
		return runs
	} else if t.groups != nil {
		return append(runs, &t.run)
	}
	return t.children[1].appendRuns(t.children[0].appendRuns(runs))
}

func (t *runTree) listLoaders() (loaders []RunLoader) {
	for _, listed := range t.appendRuns(nil) {
		loaders = append(loaders, listed.loadEntries)
	}
	return loaders
}

// proveKey appends the proof of key in tree, which belongs to the level at depth, and returns the value of key or nil.
func (w *proofWriter) proveKey(f runFormat, tree *runTree, depth int, key []byte) (value []byte) {
	if tree == nil {
		return nil
	} else if tree.size == 0 {
		w.recordError(ErrChangesUnknown)
		return nil
	}
	return w.proveSubtree(f, tree, newKeyPrefix(key[0], depth), key)
}

// proveSubtree appends the roots of the siblings on the way to the run of prefix, and then the page.
func (w *proofWriter) proveSubtree(f runFormat, tree *runTree, prefix keyPrefix, key []byte) (value []byte) {
	if prefix.bitCount == 0 {
		return w.provePage(f, tree.findRun(prefix), key)
	}
	bit, rest := prefix.splitFirstBit()
	sibling := tree.getChildren()[1-bit].getRoot()
	w.encoded = append(w.encoded, sibling[:]...)
	return w.proveSubtree(f, tree.getChildren()[bit], rest, key)
}

// verifyKey reads what proveKey appended for the tree with root.
func (r proofReader) verifyKey(f runFormat, root chain.Hash, depth int, key []byte) (value []byte) {
	if root == (chain.Hash{}) {
		return nil
	}
	value, computed := r.readSubtree(f, newKeyPrefix(key[0], depth), key)
	if computed != root {
		r.Failf("the page of the key %x does not match the root of level %d", key, depth)
	}
	if r.Err() != nil {
		return nil
	}
	return value
}

func (r proofReader) readSubtree(f runFormat, prefix keyPrefix, key []byte) (value []byte, root chain.Hash) {
	if prefix.bitCount == 0 {
		return r.readPage(f, key)
	}
	bit, rest := prefix.splitFirstBit()
	var roots [2]chain.Hash
	roots[1-bit] = chain.ReadHash(r.Reader)
	value, roots[bit] = r.readSubtree(f, rest, key)
	return value, hashChildren(roots)
}
