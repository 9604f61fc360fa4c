package accountproof

import (
	"encoding/binary"
	"slices"

	"lukechampine.com/blake3/guts"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/payments/transfer"
)

// The hash of a chunk is its BLAKE3 digest, which is the root of a binary tree over leaves of leafSize bytes.
// A last node without a sibling moves up unchanged. So a leaf and its siblings prove part of a chunk.
const leafSize = guts.ChunkSize

func encodeChainingValue(node guts.Node) (encoded chain.Hash) {
	for index, word := range guts.ChainingValue(node) {
		binary.LittleEndian.PutUint32(encoded[4*index:], word)
	}
	return encoded
}

func decodeChainingValue(encoded chain.Hash) (value [8]uint32) {
	for index := range value {
		value[index] = binary.LittleEndian.Uint32(encoded[4*index:])
	}
	return value
}

// computeSubtree returns the node over content, which starts at the leaf with firstLeaf.
func computeSubtree(content []byte, firstLeaf int) guts.Node {
	size := guts.MaxSIMD * leafSize
	if len(content) <= size {
		return guts.CompressSlice(content, &guts.IV, uint64(firstLeaf), 0)
	}
	for 2*size < len(content) {
		size *= 2
	}
	left, right := computeSubtree(content[:size], firstLeaf), computeSubtree(content[size:], firstLeaf+size/leafSize)
	return guts.ParentNode(guts.ChainingValue(left), guts.ChainingValue(right), &guts.IV, 0)
}

// byteRange is a part of a chunk.
type byteRange struct{ start, end int }

// listRanges returns the range of the leaf with the item, and those of its siblings from the lowest to the highest.
func (l itemLocation) listRanges() (leaf byteRange, siblings []byteRange) {
	for size := leafSize; size < l.chunkSize; size *= 2 {
		if start := (l.offset/size ^ 1) * size; start < l.chunkSize {
			siblings = append(siblings, byteRange{start, min(start+size, l.chunkSize)})
		}
	}
	start := l.offset / leafSize * leafSize
	return byteRange{start, min(start+leafSize, l.chunkSize)}, siblings
}

// proveItem appends the leaf at location, its siblings in the chunk, and the path of the chunk.
func (w *proofWriter) proveItem(state *State, location itemLocation) {
	leaf, siblings := location.listRanges()
	content, err := state.Source.ReadChunk(int(location.chunkIndex), leaf.start, leaf.end)
	w.encoded = append(w.encoded, content...)
	for index := 0; index < len(siblings) && err == nil; index++ {
		var value chain.Hash
		value, err = state.hashSubtree(location.chunkIndex, siblings[index])
		w.encoded = append(w.encoded, value[:]...)
	}
	w.recordError(err)
	w.appendPath(transfer.BuildTree(state.ChunkHashes).GetPath(int(location.chunkIndex)))
}

// verifyItem reads what proveItem appended, and returns the item or nil.
func (r proofReader) verifyItem(s *Summary, location itemLocation) []byte {
	leaf, siblings := location.listRanges()
	content := make([]byte, leaf.end-leaf.start)
	r.ReadInto(content)
	node := computeSubtree(content, leaf.start/leafSize)
	for _, sibling := range siblings {
		pair := [][8]uint32{guts.ChainingValue(node), decodeChainingValue(chain.ReadHash(r.Reader))}
		if sibling.start < leaf.start {
			slices.Reverse(pair)
		}
		node = guts.ParentNode(pair[0], pair[1], &guts.IV, 0)
	}
	node.Flags |= guts.FlagRoot
	chunkCount := s.countChunks(addressSize) + s.countChunks(RecordSize)
	if !transfer.VerifyPath(s.ChunkRoot, encodeChainingValue(node), location.chunkIndex, chunkCount, r.readPath()) {
		r.Failf("the bytes at offset %d of chunk %d are not those of the state at height %d", location.offset, location.chunkIndex, s.Height)
		return nil
	}
	return content[location.offset-leaf.start:][:location.size]
}
