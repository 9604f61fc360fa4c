package payments

import (
	"hash/maphash"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
)

const (
	// filterWordCount gives each generation of a signatureFilter 1 MiB. With 100,000 signatures, about 1 in 40,000 others passes it.
	filterWordCount = 1 << 17
	// A signature sets filterBitCount bits of one word.
	filterBitCount = 6
)

// signatureFilter is a Bloom filter that contains each signature for at least retention after its addition.
// A flood causes false positives, but evicts nothing. The times of the calls must not decrease.
type signatureFilter struct {
	seed                maphash.Seed
	retention, rotateAt time.Duration
	// current takes the additions until rotateAt. An empty generation is nil.
	current, previous *[filterWordCount]uint64
}

func (f *signatureFilter) addSignature(signature *chain.Signature, now time.Duration) {
	f.rotateGenerations(now)
	if f.current == nil {
		f.current = new([filterWordCount]uint64)
	}
	index, mask := f.locateSignature(signature)
	f.current[index] |= mask
}

func (f *signatureFilter) mayHaveSignature(signature *chain.Signature, now time.Duration) bool {
	f.rotateGenerations(now)
	index, mask := f.locateSignature(signature)
	return f.current != nil && f.current[index]&mask == mask || f.previous != nil && f.previous[index]&mask == mask
}

func (f *signatureFilter) rotateGenerations(now time.Duration) {
	if now >= f.rotateAt+f.retention {
		f.current = nil
	}
	if now >= f.rotateAt {
		f.current, f.previous, f.rotateAt = nil, f.current, now+f.retention
	}
}

func (f *signatureFilter) locateSignature(signature *chain.Signature) (index, mask uint64) {
	hash := maphash.Bytes(f.seed, signature[:])
	for range filterBitCount {
		mask |= 1 << (hash % 64)
		hash /= 64
	}
	return hash % filterWordCount, mask
}
