package sigverify

import (
	"slices"
	"testing"
)

func TestIsSmallOrderMatchesTheCurve(t *testing.T) {
	for _, encoded := range edgeEncodings {
		// The last iteration changes no bit.
		for bit := range 8*len(encoded) + 1 {
			key := encoded
			if bit < 8*len(key) {
				key[bit/8] ^= 1 << (bit % 8)
			}
			if expected := slices.Contains(smallOrderEncodings, key); IsSmallOrder(key) != expected {
				t.Errorf("IsSmallOrder(%x) is %t, expected %t", key, !expected, expected)
			}
		}
	}
}
