// Package shabatch computes the SHA-256 digests of many short messages of one
// size. With AVX-512 it hashes 16 at once, and with the SHA extensions of x86 2 at once; otherwise it uses
// crypto/sha256.
package shabatch

import (
	"crypto/sha256"
	"encoding/binary"
	"sync"

	"github.com/bulrush-network/bulrush/internal/chain"
)

//go:generate go -C generator run . -out ../kernel_amd64.s

const (
	laneCount = 16
	// minLaneCount is the number of messages from which hashLanes is faster than hashPair.
	minLaneCount = 8
	// paddingSize is the smallest padding: the byte 0x80 and the 64-bit length.
	paddingSize = 1 + 8
	// MaxMessageSize is the longest message that fits in three blocks.
	MaxMessageSize = 3*sha256.BlockSize - paddingSize
)

type lanes struct {
	messages [laneCount][3 * sha256.BlockSize]byte
	digests  [laneCount][sha256.Size]byte
}

var lanesPool = sync.Pool{New: func() any { return new(lanes) }}

// HashMessages sets digests[i] to the digest of the size bytes that fillMessage(i, message)
// writes. size is at most MaxMessageSize. fillMessage(i, message) may read digests[i:].
func HashMessages(digests []chain.Hash, size int, fillMessage func(index int, message []byte)) {
	scratch := lanesPool.Get().(*lanes)
	defer lanesPool.Put(scratch)
	blockCount := scratch.padMessages(min(len(digests), laneCount), size)
	for first := 0; first < len(digests); first += laneCount {
		group := digests[first:min(first+laneCount, len(digests))]
		for lane := range group {
			fillMessage(first+lane, scratch.messages[lane][:size:size])
		}
		scratch.hashGroup(len(group), size, blockCount)
		for lane := range group {
			digest := scratch.digests[lane]
			group[lane] = digest
		}
	}
}

// hashGroup sets the digests of at least the first count lanes.
func (l *lanes) hashGroup(count, size, blockCount int) {
	switch {
	case hasLanesKernel && count >= minLaneCount:
		hashLanes(&l.digests, &l.messages, blockCount)
	case hasPairKernel:
		for lane := 0; lane < count; lane += 2 {
			hashPair((*[2][sha256.Size]byte)(l.digests[lane:]), (*[2][3 * sha256.BlockSize]byte)(l.messages[lane:]), blockCount)
		}
	default:
		for lane := range count {
			l.digests[lane] = sha256.Sum256(l.messages[lane][:size])
		}
	}
}

// padMessages writes the padding for messages of size bytes to the first count lanes.
func (l *lanes) padMessages(count, size int) (blockCount int) {
	blockCount = (size + paddingSize + sha256.BlockSize - 1) / sha256.BlockSize
	for lane := range count {
		padding := l.messages[lane][size : blockCount*sha256.BlockSize]
		clear(padding)
		padding[0] = 0x80
		binary.BigEndian.PutUint64(padding[len(padding)-8:], 8*uint64(size))
	}
	return blockCount
}
