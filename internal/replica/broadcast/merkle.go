package broadcast

import (
	"math/bits"
	"slices"

	"lukechampine.com/blake3"

	"github.com/bulrush-network/bulrush/internal/chain"
)

// These are the largest inputs of Write and of Sum256 for which blake3 starts no goroutines.
const (
	maxSerialHashBytes = 48 << 10
	maxSerialSumBytes  = 64 << 10
)

// merkleTree is a complete binary tree in heap order: the root at index 1, the
// leaves in the second half, padded with zero hashes. The signed shard count
// fixes the depth, so a leaf cannot be confused with an inner node.
type merkleTree []chain.Hash

func getTreeDepth(leafCount int) int { return bits.Len(uint(leafCount - 1)) }

func buildTree(leaves []chain.Hash) merkleTree {
	width := 1 << getTreeDepth(len(leaves))
	tree := make(merkleTree, 2*width)
	copy(tree[width:], leaves)
	for node := width - 1; node >= 1; node-- {
		tree[node] = chain.HashParts(chain.DomainBroadcast, tree[2*node][:], tree[2*node+1][:])
	}
	return tree
}

func (t merkleTree) getRoot() chain.Hash { return t[1] }

func (t merkleTree) appendProof(buffer []byte, index int) []byte {
	for node := len(t)/2 + index; node > 1; node /= 2 {
		buffer = append(buffer, t[node^1][:]...)
	}
	return buffer
}

// computeRoot returns the root that proof yields for leaf at index.
func computeRoot(leaf chain.Hash, index int, proof []byte) chain.Hash {
	node := leaf
	for ; len(proof) > 0; proof, index = proof[hashSize:], index/2 {
		if index%2 == 0 {
			node = chain.HashParts(chain.DomainBroadcast, node[:], proof[:hashSize])
		} else {
			node = chain.HashParts(chain.DomainBroadcast, proof[:hashSize], node[:])
		}
	}
	return node
}

// hashBody returns the leaf of a shard body: its BLAKE3 hash.
func hashBody(body []byte) chain.Hash {
	if len(body) <= maxSerialSumBytes {
		return blake3.Sum256(body)
	}
	hasher := blake3.New(hashSize, nil)
	for part := range slices.Chunk(body, maxSerialHashBytes) {
		_, _ = hasher.Write(part) // A hash.Hash never returns an error.
	}
	return chain.Hash(hasher.Sum(nil))
}
