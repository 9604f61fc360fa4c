//go:build !purego

package simd

import (
	"crypto/ed25519"
	"crypto/sha256"
	"fmt"
	"reflect"
	"testing"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
)

func TestTableFromReusedMultiplesEqualsANewOne(t *testing.T) {
	keys := make([]chain.PublicKey, 310)
	for index := range keys {
		seed := sha256.Sum256(fmt.Append(nil, index))
		keys[index] = chain.PublicKey(ed25519.NewKeyFromSeed(seed[:])[ed25519.SeedSize:])
	}
	for _, set := range ListSupported() {
		buildTable := func(name string, keys []chain.PublicKey) *keyTable {
			defer func(start time.Time) { t.Logf("%s, %s table: %s", set, name, time.Since(start)) }(time.Now())
			return newKeyTable(kernelSets[set], keys)
		}
		lastMultiples.Store(nil)
		expected := buildTable("new", keys[10:])
		buildTable("previous", keys[:300])
		multiple := computeMultiples(keys[10])
		if !reflect.DeepEqual(buildTable("reused", keys[10:]), expected) || computeMultiples(keys[10]) != multiple {
			t.Errorf("%s: the table differs from a new one, or has recomputed a multiple", set)
		}
	}
}
