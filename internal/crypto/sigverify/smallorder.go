package sigverify

import (
	"encoding/hex"

	"github.com/bulrush-network/bulrush/internal/chain"
)

// smallOrderByFirstByte holds the y coordinates of the 8 points of small order, and the
// non-canonical encodings of 0 and 1. Their first bytes are distinct.
var smallOrderByFirstByte = func() (table [256]*chain.PublicKey) {
	for _, text := range []string{
		"0000000000000000000000000000000000000000000000000000000000000000",
		"0100000000000000000000000000000000000000000000000000000000000000",
		"26e8958fc2b227b045c3f489f2ef98f0d5dfac05d3c63339b13802886d53fc05",
		"c7176a703d4dd84fba3c0b760d10670f2a2053fa2c39ccc64ec7fd7792ac037a",
		"ecffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f",
		"edffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f",
		"eeffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f",
	} {
		encoded, _ := hex.DecodeString(text) // The constants are valid.
		table[encoded[0]] = (*chain.PublicKey)(encoded)
	}
	return table
}()

// IsSmallOrder reports whether key is one of the 14 encodings of a point of small order, for
// which anyone can make a valid signature. It is a table look-up.
func IsSmallOrder(key chain.PublicKey) bool {
	const signBit = 0x80
	candidate := smallOrderByFirstByte[key[0]]
	key[len(key)-1] &^= signBit
	return candidate != nil && *candidate == key
}
