package transfer

import (
	"testing"

	"filippo.io/edwards25519"
)

func TestTreasuryAddressIsNoPublicKey(t *testing.T) {
	if _, err := new(edwards25519.Point).SetBytes(TreasuryAddress[:]); err == nil {
		t.Fatal("the treasury's address encodes a point of the curve")
	}
}
