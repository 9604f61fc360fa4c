package types

import (
	"crypto/sha256"
	"errors"
	"strings"
	"testing"
)

var testChainID = Hash(sha256.Sum256([]byte("chain")))

func TestBech32mVectorsOfBIP350(t *testing.T) {
	for _, text := range []string{
		"A1LQFN3A", "a1lqfn3a", "?1v759aa", "abcdef1l7aum6echk45nj3s0wdvt2fg8x9yrzpqzd3ryx",
		"an83characterlonghumanreadablepartthatcontainsthetheexcludedcharactersbioandnumber11sg7hg6",
		"11" + strings.Repeat("l", 83) + "udsr8", "split1checkupstagehandshakeupstreamerranterredcaperredlc445v",
	} {
		prefix, symbols, err := decodeBech32m(text)
		if encoded := encodeBech32m(prefix, symbols); err != nil || encoded != strings.ToLower(text) {
			t.Errorf("%q is encoded again as %q, with error %v", text, encoded, err)
		}
	}
	for _, text := range []string{
		"\x201xj0phk", "\x7f1g6xzxy", "\x801vctc34", "qyrz8wqd2c9m", "1qyrz8wqd2c9m", "y1b0jsk6g", "lt1igcx5c0",
		"an84characterslonghumanreadablepartthatcontainsthetheexcludedcharactersbioandnumber11d6pts4",
		"in1muywd", "mm1crxm3i", "au1s5cgom", "M1VUXWEZ", "16plkw9", "1p2gdwpf", "a1LQFN3A", "a12uel5l",
	} {
		if _, _, err := decodeBech32m(text); err == nil {
			t.Errorf("the invalid string %q was accepted", text)
		}
	}
}

// The vector is a version 1 witness program of 32 bytes, whose bits are grouped as those of an address.
func TestBitGroupingMatchesBIP350(t *testing.T) {
	var key PublicKey
	if err := key.UnmarshalText([]byte("79be667ef9dcbbac55a06295ce870b07029bfcdb2dce28d959f2815b16f81798")); err != nil {
		t.Fatal(err)
	}
	const expected = "bc1p0xlxvlhemja6c4dqv22uapctqupfhlxm9h8z3k2e72q4k9hcz7vqzk5jj0"
	if encoded := encodeBech32m("bc", append([]byte{1}, regroupBits(key[:], 8, 5)...)); encoded != expected {
		t.Errorf("the encoding is %s, expected %s", encoded, expected)
	}
}

func TestEveryOneCharacterChangeIsRefused(t *testing.T) {
	for seed := range byte(4) {
		key := PublicKey(sha256.Sum256([]byte{seed}))
		address := []string{FormatAddress(testChainID, key), FormatPortableAddress(key)}[seed%2]
		for _, text := range []string{address, strings.ToUpper(address)} {
			if parsed, isHex, err := ParseAddressOrHex(testChainID, text); parsed != key || isHex || err != nil {
				t.Fatalf("%s is parsed as %s, with isHex %t and error %v", text, parsed, isHex, err)
			}
		}
		expectRefusal := func(changed string) {
			if _, _, err := ParseAddressOrHex(testChainID, changed); err == nil && changed != address {
				t.Errorf("%q, a change of %s, was accepted", changed, address)
			}
		}
		for index := range len(address) {
			expectRefusal(address[:index] + address[index+1:])
			if index > 0 {
				expectRefusal(address[:index-1] + address[index:index+1] + address[index-1:index] + address[index+1:])
			}
			for character := range rune(256) {
				expectRefusal(address[:index] + string(character) + address[index+1:])
				expectRefusal(address[:index+1] + string(character) + address[index+1:])
				expectRefusal(string(character) + address)
			}
		}
	}
}

func TestAddressErrorsNameTheCause(t *testing.T) {
	key := PublicKey{1}
	address := FormatAddress(testChainID, key)
	paddedSymbols := regroupBits(key[:], 8, 5)
	paddedSymbols[len(paddedSymbols)-1] |= 1
	for text, expected := range map[string]string{
		"\ufeff" + address:                            "character 1 is a byte order mark (U+FEFF)",
		"\ufeff" + key.String():                       "character 1 is a byte order mark (U+FEFF)",
		address + "\r":                                "character 66 is a carriage return (U+000D)",
		address[:9] + "\u0430" + address[10:]:         "character 10 is U+0430",
		address[:9] + "\xff" + address[10:]:           "the byte 0xff",
		address[:9] + "o" + address[10:]:              "character 10 is 'o'",
		address[:9] + "l" + address[10:]:              "checksum",
		encodeBech32m(address[:6], paddedSymbols[4:]): "not a key of 32 bytes",
		key.String()[1:]:                              "63 characters, expected 65 that start with " + address[:7] + ", or 64 hex digits",
		encodeBech32m(address[:6], paddedSymbols):     "padding",
	} {
		if _, _, err := ParseAddressOrHex(testChainID, text); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("the error for %q is %v, expected it to contain %q", text, err, expected)
		}
	}
	if _, err := ParseAddress(Hash{9}, address); !errors.Is(err, ErrOtherNetwork) {
		t.Errorf("the error on another network is %v, expected ErrOtherNetwork", err)
	}
	if parsed, isHex, err := ParseAddressOrHex(testChainID, key.String()); parsed != key || !isHex || err != nil {
		t.Errorf("hex is parsed as %s, with isHex %t and error %v", parsed, isHex, err)
	}
	if _, err := ParseAddress(testChainID, key.String()); err == nil {
		t.Error("ParseAddress accepted hex")
	}
}

func FuzzParseAddress(f *testing.F) {
	f.Add(FormatAddress(testChainID, PublicKey{1}))
	f.Add(PublicKey{1}.String())
	f.Fuzz(func(t *testing.T, text string) {
		key, isHex, err := ParseAddressOrHex(testChainID, text)
		canonical := FormatAddress(testChainID, key)
		if isHex {
			canonical = key.String()
		}
		if err == nil && canonical != strings.ToLower(text) && FormatPortableAddress(key) != strings.ToLower(text) {
			t.Errorf("%q was accepted as %s", text, canonical)
		}
	})
}
