package accountproof

import (
	"encoding/binary"
	"math/bits"
	"math/rand/v2"
	"testing"
	_ "unsafe" // for go:linkname

	"lukechampine.com/blake3"
	"lukechampine.com/blake3/guts"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

//go:linkname hasBlake3AVX512 lukechampine.com/blake3/guts.haveAVX512
var hasBlake3AVX512 bool

//go:linkname hasBlake3AVX2 lukechampine.com/blake3/guts.haveAVX2
var hasBlake3AVX2 bool

//go:linkname hasBlake3SSE41 lukechampine.com/blake3/guts.haveSSE41
var hasBlake3SSE41 bool

func compressReferenceBlock(value [8]uint32, block []byte, counter int, flags uint32) (result [8]uint32) {
	var padded [64]byte
	var words [16]uint32
	copy(padded[:], block)
	for index := range words {
		words[index] = binary.LittleEndian.Uint32(padded[4*index:])
	}
	state := [16]uint32{8: guts.IV[0], guts.IV[1], guts.IV[2], guts.IV[3], uint32(counter), 0, uint32(len(block)), flags}
	copy(state[:], value[:])
	for range 7 {
		for step, indexes := range [8][4]int{{0, 4, 8, 12}, {1, 5, 9, 13}, {2, 6, 10, 14}, {3, 7, 11, 15}, {0, 5, 10, 15}, {1, 6, 11, 12}, {2, 7, 8, 13}, {3, 4, 9, 14}} {
			a, b, c, d := &state[indexes[0]], &state[indexes[1]], &state[indexes[2]], &state[indexes[3]]
			for half, rotations := range [2][2]int{{16, 12}, {8, 7}} {
				*a += *b + words[2*step+half]
				*d = bits.RotateLeft32(*d^*a, -rotations[0])
				*c += *d
				*b = bits.RotateLeft32(*b^*c, -rotations[1])
			}
		}
		previous := words
		for index, source := range [16]int{2, 6, 3, 10, 7, 0, 4, 13, 1, 11, 12, 5, 9, 14, 15, 8} {
			words[index] = previous[source]
		}
	}
	for index := range result {
		result[index] = state[index] ^ state[index+8]
	}
	return result
}

// computeReferenceSubtree follows the BLAKE3 specification. rootFlag is 0 below the root.
func computeReferenceSubtree(content []byte, firstLeaf int, rootFlag uint32) (encoded chain.Hash) {
	value := guts.IV
	if len(content) <= leafSize {
		flags := uint32(guts.FlagChunkStart)
		for ; len(content) > 64; content, flags = content[64:], 0 {
			value = compressReferenceBlock(value, content[:64], firstLeaf, flags)
		}
		value = compressReferenceBlock(value, content, firstLeaf, flags|guts.FlagChunkEnd|rootFlag)
	} else {
		size := leafSize
		for 2*size < len(content) {
			size *= 2
		}
		left, right := computeReferenceSubtree(content[:size], firstLeaf, 0), computeReferenceSubtree(content[size:], firstLeaf+size/leafSize, 0)
		value = compressReferenceBlock(value, append(left[:], right[:]...), 0, guts.FlagParent|rootFlag)
	}
	for index, word := range value {
		binary.LittleEndian.PutUint32(encoded[4*index:], word)
	}
	return encoded
}

func TestStructuredChunkHashesMatchTheSpecification(t *testing.T) {
	testutil.RequireLongTests(t)
	content := make([]byte, 512<<10)
	_, _ = rand.NewChaCha8([32]byte{}).Read(content)
	supported := [3]bool{hasBlake3AVX512, hasBlake3AVX2, hasBlake3SSE41}
	defer func() { hasBlake3AVX512, hasBlake3AVX2, hasBlake3SSE41 = supported[0], supported[1], supported[2] }()
	for size := 1; size <= len(content); size++ {
		if offset := (size + 16) % leafSize; size > 34<<10 && offset != 0 && offset != 16 && offset != 32 {
			continue
		}
		expected := computeReferenceSubtree(content[:size], 0, guts.FlagRoot)
		for disabledCount := range 4 {
			hasBlake3AVX512, hasBlake3AVX2, hasBlake3SSE41 = supported[0] && disabledCount < 1, supported[1] && disabledCount < 2, supported[2] && disabledCount < 3
			actual := computeSubtree(content[:size], 0)
			actual.Flags |= guts.FlagRoot
			if expected != blake3.Sum256(content[:size:size]) || expected != encodeChainingValue(actual) {
				t.Fatalf("the hashes of %d bytes differ with %d instruction sets disabled", size, disabledCount)
			}
		}
	}
}
