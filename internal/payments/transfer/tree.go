package transfer

import (
	"crypto/sha256"
	"encoding/binary"
	"math/bits"
	"slices"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/crypto/shabatch"
)

// The outcome tree of a block:
//
//  1. Level 0 holds SHA-256(0x80, id, outcome) for each ordered transfer.
//  2. Node i of the next level is SHA-256(0x81, node 2i, node 2i+1). A last node
//     without a sibling moves up unchanged.
//  3. The root is SHA-256(0x82, leaf count as 4 bytes, top node), or 32 zero bytes for no leaves.
//
// The root fixes the count and the count fixes the shape, so a path is valid for one index only.
// The prefixes lie outside the range of the chain.Domain values.
const (
	leafPrefix = 0x80 + iota
	nodePrefix
	rootPrefix
)

// MaxPathLength is the length of the longest path.
const MaxPathLength = 32

const (
	leafPreimageSize = 1 + sha256.Size + 1
	nodePreimageSize = 1 + 2*sha256.Size
)

func fillLeafPreimage(preimage []byte, id *chain.Hash, outcome Outcome) {
	preimage[0], *(*chain.Hash)(preimage[1:]), preimage[1+sha256.Size] = leafPrefix, *id, byte(outcome)
}

func fillNodePreimage(preimage []byte, left, right *chain.Hash) {
	preimage[0], *(*chain.Hash)(preimage[1:]), *(*chain.Hash)(preimage[1+sha256.Size:]) = nodePrefix, *left, *right
}

// HashLeaf returns the leaf for one ordered transfer.
func HashLeaf(id chain.Hash, outcome Outcome) chain.Hash {
	var preimage [leafPreimageSize]byte
	fillLeafPreimage(preimage[:], &id, outcome)
	return sha256.Sum256(preimage[:])
}

// HashLeaves sets leaves[i] to HashLeaf(ids[i], outcomes[i]). leaves may be ids.
func HashLeaves(leaves, ids []chain.Hash, outcomes []Outcome) {
	shabatch.HashMessages(leaves, leafPreimageSize, func(index int, preimage []byte) { fillLeafPreimage(preimage, &ids[index], outcomes[index]) })
}

func hashNode(left, right *chain.Hash) chain.Hash {
	var preimage [nodePreimageSize]byte
	fillNodePreimage(preimage[:], left, right)
	return sha256.Sum256(preimage[:])
}

func hashRoot(count uint32, top chain.Hash) chain.Hash {
	preimage := [37]byte{rootPrefix}
	binary.BigEndian.PutUint32(preimage[1:], count)
	copy(preimage[5:], top[:])
	return sha256.Sum256(preimage[:])
}

// computeParentLevel returns the level above level, stored in buffer, which may be level.
func computeParentLevel(buffer, level []chain.Hash) []chain.Hash {
	parents := buffer[:len(level)/2]
	shabatch.HashMessages(parents, nodePreimageSize, func(index int, preimage []byte) { fillNodePreimage(preimage, &level[2*index], &level[2*index+1]) })
	return append(parents, level[2*len(parents):]...)
}

// ReduceToRoot returns the root over leaves without allocating. It overwrites leaves.
func ReduceToRoot(leaves []chain.Hash) chain.Hash {
	if len(leaves) == 0 {
		return chain.Hash{}
	}
	level := leaves
	for len(level) > 1 {
		level = computeParentLevel(level, level)
	}
	return hashRoot(uint32(len(leaves)), level[0])
}

// Tree holds every level of one block's outcome tree, so that a path costs no
// hashing. Except for Rebuild and Share, its methods are safe for concurrent use.
type Tree struct {
	// nodes is the memory of the levels after Rebuild.
	nodes  []chain.Hash
	levels [][]chain.Hash
	root   chain.Hash
}

// BuildTree returns the tree over leaves, which it retains.
func BuildTree(leaves []chain.Hash) *Tree {
	tree := new(Tree)
	tree.computeLevels(leaves, make([]chain.Hash, len(leaves)+MaxPathLength))
	return tree
}

// Rebuild makes t the tree of the ordered transfers with the given ids and outcomes. It reuses
// the memory of t, unless that is more than twice the size needed.
func (t *Tree) Rebuild(ids []chain.Hash, outcomes []Outcome) {
	nodeCount := 2*len(ids) + bits.Len(uint(len(ids)))
	if len(t.nodes) < nodeCount || len(t.nodes) > 2*nodeCount {
		t.nodes = make([]chain.Hash, nodeCount)
	}
	HashLeaves(t.nodes[:len(ids)], ids, outcomes)
	t.computeLevels(t.nodes[:len(ids)], t.nodes[len(ids):])
}

// Share returns an immutable view of t. The next Rebuild of t takes new memory.
func (t *Tree) Share() *Tree {
	t.nodes = nil
	return &Tree{levels: slices.Clone(t.levels), root: t.root}
}

// computeLevels stores the levels above leaves in buffer. They have fewer nodes than there are leaves and levels together.
func (t *Tree) computeLevels(leaves, buffer []chain.Hash) {
	t.levels, t.root = append(t.levels[:0], leaves), chain.Hash{}
	level := leaves
	for len(level) > 1 {
		level = computeParentLevel(buffer, level)
		t.levels, buffer = append(t.levels, level), buffer[len(level):]
	}
	if len(leaves) > 0 {
		t.root = hashRoot(uint32(len(leaves)), level[0])
	}
}

// GetRoot returns the value of chain.Commit.OutcomeRoot.
func (t *Tree) GetRoot() chain.Hash { return t.root }

// GetPath returns the siblings of the leaf at index, lowest first. index must be below the leaf count.
func (t *Tree) GetPath(index int) []chain.Hash {
	path := make([]chain.Hash, 0, len(t.levels)-1)
	for _, level := range t.levels {
		if sibling := index ^ 1; sibling < len(level) {
			path = append(path, level[sibling])
		}
		index /= 2
	}
	return path
}

// VerifyPath reports whether path proves that leaf is at index among the count leaves under root.
func VerifyPath(root, leaf chain.Hash, index, count uint32, path []chain.Hash) bool {
	computed, isComplete := ComputePathRoot(leaf, index, count, path)
	return isComplete && computed == root
}

// ComputePathRoot returns the root for which VerifyPath is true. isComplete is false if there is none.
func ComputePathRoot(leaf chain.Hash, index, count uint32, path []chain.Hash) (root chain.Hash, isComplete bool) {
	if index >= count {
		return chain.Hash{}, false
	}
	node := leaf
	for lastIndex := count - 1; lastIndex > 0; index, lastIndex = index/2, lastIndex/2 {
		if index^1 > lastIndex {
			continue
		}
		if len(path) == 0 {
			return chain.Hash{}, false
		}
		if index%2 == 0 {
			node = hashNode(&node, &path[0])
		} else {
			node = hashNode(&path[0], &node)
		}
		path = path[1:]
	}
	return hashRoot(count, node), len(path) == 0
}
