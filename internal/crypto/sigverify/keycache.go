package sigverify

import (
	"hash/maphash"
	"sync/atomic"

	"github.com/oasisprotocol/curve25519-voi/curve"

	"github.com/bulrush-network/bulrush/internal/chain"
)

// keyCacheSlotCount bounds a keyCache at 1.6 MB.
const keyCacheSlotCount = 8192

// keyCache keeps recently used keys decompressed: those of the validators and of the busiest
// senders. It is direct-mapped and safe for concurrent use. Its hash has a secret seed, so a client
// cannot choose which key to evict.
type keyCache struct {
	seed  maphash.Seed
	slots []atomic.Pointer[cachedKey]
}

// cachedKey is immutable.
type cachedKey struct {
	key   chain.PublicKey
	point curve.EdwardsPoint
}

func newKeyCache() *keyCache {
	return &keyCache{seed: maphash.MakeSeed(), slots: make([]atomic.Pointer[cachedKey], keyCacheSlotCount)}
}

// decompressKey returns nil if key is not on the curve. The caller must not modify the result.
func (c *keyCache) decompressKey(key *chain.PublicKey) *curve.EdwardsPoint {
	slot := &c.slots[maphash.Bytes(c.seed, key[:])%uint64(len(c.slots))]
	if cached := slot.Load(); cached != nil && cached.key == *key {
		return &cached.point
	}
	added := &cachedKey{key: *key}
	if _, err := added.point.SetCompressedY((*curve.CompressedEdwardsY)(key)); err != nil {
		return nil
	}
	slot.Store(added)
	return &added.point
}
