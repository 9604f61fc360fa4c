package transfer

import (
	"crypto/sha256"
	"encoding/binary"
	"math/bits"
	"slices"
	"testing"

	"github.com/bulrush-network/bulrush/internal/chain"
)

func generateLeaves(count int) []chain.Hash {
	leaves := make([]chain.Hash, count)
	for index := range leaves {
		leaves[index] = HashLeaf(chain.Hash{byte(index)}, Applied)
	}
	return leaves
}

// computeTopNode is the recursive definition of the tree: the left subtree is the largest power of two.
func computeTopNode(leaves []chain.Hash) chain.Hash {
	if len(leaves) == 1 {
		return leaves[0]
	}
	leftCount := 1 << (bits.Len(uint(len(leaves)-1)) - 1)
	left, right := computeTopNode(leaves[:leftCount]), computeTopNode(leaves[leftCount:])
	return sha256.Sum256(slices.Concat([]byte{0x81}, left[:], right[:]))
}

func TestRootMatchesRecursiveDefinition(t *testing.T) {
	id := chain.Hash{1}
	if leaf := HashLeaf(id, InsufficientFunds); leaf != sha256.Sum256(slices.Concat([]byte{0x80}, id[:], []byte{2})) {
		t.Fatalf("leaf %s does not have the documented layout", leaf)
	}
	for count := range 200 {
		leaves := generateLeaves(count)
		var expected chain.Hash
		if count > 0 {
			top := computeTopNode(leaves)
			expected = sha256.Sum256(append(binary.BigEndian.AppendUint32([]byte{0x82}, uint32(count)), top[:]...))
		}
		if built, reduced := BuildTree(leaves).GetRoot(), ReduceToRoot(slices.Clone(leaves)); built != expected || reduced != expected {
			t.Fatalf("roots of %d leaves are %s and %s, expected %s", count, built, reduced, expected)
		}
	}
}

func TestRebuiltTreeMatchesNewTree(t *testing.T) {
	var reused Tree
	for _, count := range []int{0, 1, 2, 3, 129, 128, 65, 0, 33, 17, 1025, 5} {
		ids, outcomes, leaves := generateLeaves(count), slices.Repeat([]Outcome{Applied}, count), make([]chain.Hash, count)
		HashLeaves(leaves, ids, outcomes)
		if reused.Rebuild(ids, outcomes); reused.GetRoot() != BuildTree(leaves).GetRoot() {
			t.Fatalf("rebuilt tree of %d leaves has the wrong root", count)
		}
		for index, leaf := range leaves {
			if !VerifyPath(reused.GetRoot(), leaf, uint32(index), uint32(count), reused.GetPath(index)) {
				t.Fatalf("path of leaf %d of %d is invalid", index, count)
			}
		}
	}
}

func TestPathIsValidForOneIndexAndCount(t *testing.T) {
	for count := uint32(1); count <= 20; count++ {
		leaves := generateLeaves(int(count))
		tree := BuildTree(leaves)
		for index, leaf := range leaves {
			path := tree.GetPath(index)
			for claimedCount := range count + 2 {
				for claimedIndex := range count + 2 {
					expected := claimedCount == count && int(claimedIndex) == index
					if VerifyPath(tree.GetRoot(), leaf, claimedIndex, claimedCount, path) != expected {
						t.Fatalf("path of leaf %d of %d, claimed as %d of %d: expected validity %t", index, count, claimedIndex, claimedCount, expected)
					}
				}
			}
		}
	}
}

func FuzzVerifyPath(f *testing.F) {
	leaves := generateLeaves(11)
	tree := BuildTree(leaves)
	for index := range leaves {
		var encoded []byte
		for _, node := range tree.GetPath(index) {
			encoded = append(encoded, node[:]...)
		}
		f.Add(uint8(index), uint32(index), uint32(11), encoded)
		f.Add(uint8(index), uint32(index), uint32(11), encoded[32:])
		f.Add(uint8(index), uint32(index), uint32(11), append(encoded, encoded[:32]...))
	}
	f.Fuzz(func(t *testing.T, leafNumber uint8, index, count uint32, encoded []byte) {
		var path []chain.Hash
		for ; len(encoded) >= 32; encoded = encoded[32:] {
			path = append(path, chain.Hash(encoded))
		}
		expected := count == 11 && index < count && uint32(leafNumber) == index && slices.Equal(path, tree.GetPath(int(index)))
		if VerifyPath(tree.GetRoot(), HashLeaf(chain.Hash{leafNumber}, Applied), index, count, path) != expected {
			t.Fatalf("leaf %d claimed as %d of %d: expected validity %t", leafNumber, index, count, expected)
		}
	})
}

func TestSharedTreeOutlastsARebuild(t *testing.T) {
	var tree Tree
	outcomes := make([]Outcome, 3)
	for _, nextIDs := range [][]chain.Hash{{{4}, {5}, {6}}, nil} {
		tree.Rebuild([]chain.Hash{{1}, {2}, {3}}, outcomes)
		shared := tree.Share()
		tree.Rebuild(nextIDs, outcomes)
		if !VerifyPath(shared.GetRoot(), HashLeaf(chain.Hash{2}, 0), 1, 3, shared.GetPath(1)) {
			t.Errorf("a rebuild with %d ids has changed the shared tree", len(nextIDs))
		}
	}
}
