// Package shabatch computes the SHA-256 digests of many short messages of one
// size. With AVX-512 it hashes 16 at once; otherwise it uses crypto/sha256.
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
	// minLaneCount is the number of messages from which the kernel is faster than crypto/sha256.
	minLaneCount = 4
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
	first := 0
	if hasKernel && len(digests) >= minLaneCount {
		blockCount := scratch.padMessages(size)
		for ; len(digests)-first >= minLaneCount; first += laneCount {
			group := digests[first:min(first+laneCount, len(digests))]
			for lane := range group {
				fillMessage(first+lane, scratch.messages[lane][:size:size])
			}
			hashLanes(&scratch.digests, &scratch.messages, blockCount)
			for lane := range group {
				group[lane] = scratch.digests[lane]
			}
		}
	}
	for message := scratch.messages[0][:size:size]; first < len(digests); first++ {
		fillMessage(first, message)
		digests[first] = sha256.Sum256(message)
	}
}

// padMessages writes the padding for messages of size bytes to every lane.
func (l *lanes) padMessages(size int) (blockCount int) {
	blockCount = (size + paddingSize + sha256.BlockSize - 1) / sha256.BlockSize
	for lane := range l.messages {
		padding := l.messages[lane][size : blockCount*sha256.BlockSize]
		clear(padding)
		padding[0] = 0x80
		binary.BigEndian.PutUint64(padding[len(padding)-8:], 8*uint64(size))
	}
	return blockCount
}
