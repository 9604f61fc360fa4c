package sigverify

import (
	"slices"
	"sync"
	"testing"

	"github.com/oasisprotocol/curve25519-voi/curve"

	"github.com/bulrush-network/bulrush/internal/chain"
)

// With 4 slots, most keys collide, and some of those are off the curve.
func TestKeyCacheAgreesWithDecompression(t *testing.T) {
	cache := newKeyCache()
	cache.slots = cache.slots[:4]
	var workers sync.WaitGroup
	for seed := range 3 {
		workers.Go(func() {
			g := newCaseGenerator(seed)
			for range 1000 {
				key := chain.PublicKey(edgeEncodings[g.IntN(len(edgeEncodings))])
				expected, err := new(curve.EdwardsPoint).SetCompressedY((*curve.CompressedEdwardsY)(&key))
				actual := cache.decompressKey(&key)
				if (actual == nil) != (err != nil) || (actual != nil && actual.Equal(expected) != 1) {
					t.Errorf("key %s decompresses to %v, expected %v", key, actual, expected)
				}
			}
		})
	}
	workers.Wait()
}

func TestEverySignatureOfARepeatedKeyIsChecked(t *testing.T) {
	checks := signMessages(12, func(index int) uint64 { return uint64(index % 3) })
	runOnAllPaths(t, func(t *testing.T, verifier chain.Verifier) {
		for index := range checks {
			expectVerdict(t, verifier, true, checks...)
			modified := slices.Clone(checks)
			modified[index].Key = checks[(index+1)%len(checks)].Key
			expectVerdict(t, verifier, false, modified...)
		}
	})
}
