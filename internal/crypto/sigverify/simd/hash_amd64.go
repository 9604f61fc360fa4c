//go:build !purego

package simd

import (
	"crypto/sha512"
	"encoding/binary"
	"hash"
	"math/bits"

	"github.com/bulrush-network/bulrush/internal/chain"
)

// maxOneBlockMessage is what one SHA-512 block holds after R, A, the padding byte and
// the length. The signed messages of the protocol have 33 bytes.
const maxOneBlockMessage = sha512.BlockSize - 64 - 1 - 16

// challenge is SHA-512(R, A, message) as a little-endian integer.
type challenge [8]uint64

type challengeHasher struct {
	blocks     blockVector
	digests    digestVector
	challenges [laneCount]challenge
	longDigest [sha512.Size]byte
	kernelReference
}

// computeChallenges fills challenges for up to eight checks. longHash is a SHA-512
// state for the messages that need more than one block.
func (h *challengeHasher) computeChallenges(checks []chain.SignatureCheck, longHash hash.Hash) {
	for lane, check := range checks {
		if len(check.Message) > maxOneBlockMessage {
			continue
		}
		var tail [maxOneBlockMessage + 1]byte
		tail[copy(tail[:], check.Message)] = 0x80
		for word := range 4 {
			h.blocks[word][lane] = binary.BigEndian.Uint64(check.Signature[8*word:])
			h.blocks[4+word][lane] = binary.BigEndian.Uint64(check.Key[8*word:])
		}
		for word := range len(tail) / 8 {
			h.blocks[8+word][lane] = binary.BigEndian.Uint64(tail[8*word:])
		}
		h.blocks[14][lane], h.blocks[15][lane] = 0, 8*uint64(64+len(check.Message))
	}
	h.kernels.hashBlocks(&h.digests, &h.blocks, len(checks))
	for lane, check := range checks {
		if len(check.Message) > maxOneBlockMessage {
			h.hashLongMessage(lane, check, longHash)
		}
		for word := range h.digests {
			h.challenges[lane][word] = bits.ReverseBytes64(h.digests[word][lane])
		}
	}
}

func (h *challengeHasher) hashLongMessage(lane int, check chain.SignatureCheck, longHash hash.Hash) {
	longHash.Reset()
	longHash.Write(check.Signature[:32])
	longHash.Write(check.Key[:])
	longHash.Write(check.Message)
	digest := longHash.Sum(h.longDigest[:0])
	for word := range h.digests {
		h.digests[word][lane] = binary.BigEndian.Uint64(digest[8*word:])
	}
}
