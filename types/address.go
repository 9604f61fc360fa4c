package types

import (
	"encoding/hex"
	"errors"
	"fmt"
	"strings"
	"unicode/utf8"
)

const (
	addressPrefixStart = "br"
	// prefixSymbolCount symbols of the chain id follow addressPrefixStart, so two networks share a prefix once in 2^20.
	prefixSymbolCount  = 4
	addressSymbolCount = (8*len(PublicKey{}) + bitsPerBase32Char - 1) / bitsPerBase32Char
	// AddressLength is the number of characters of an address.
	AddressLength = len(addressPrefixStart) + prefixSymbolCount + 1 + addressSymbolCount + checksumLength
)

// ErrOtherNetwork is wrapped by the error for a valid address with the prefix of another network.
var ErrOtherNetwork = errors.New("the address belongs to another network")

// DeriveAddressPrefix returns "br" and the first 20 bits of chainID in the Bech32 alphabet.
func DeriveAddressPrefix(chainID Hash) string {
	prefix := []byte(addressPrefixStart)
	for _, symbol := range regroupBits(chainID[:3], 8, bitsPerBase32Char)[:prefixSymbolCount] {
		prefix = append(prefix, bech32Alphabet[symbol])
	}
	return string(prefix)
}

// FormatAddress returns the address of key on the network of chainID: the key in Bech32m, after DeriveAddressPrefix.
func FormatAddress(chainID Hash, key PublicKey) string {
	return encodeBech32m(DeriveAddressPrefix(chainID), regroupBits(key[:], 8, bitsPerBase32Char))
}

// FormatPortableAddress returns the address of key with the prefix "br", which every network accepts.
// It is for a new key, whose network is not known.
func FormatPortableAddress(key PublicKey) string {
	return encodeBech32m(addressPrefixStart, regroupBits(key[:], 8, bitsPerBase32Char))
}

// ParseAddress is the inverse of FormatAddress and FormatPortableAddress. It also accepts upper case, and no white space.
func ParseAddress(chainID Hash, text string) (PublicKey, error) {
	expectedPrefix := DeriveAddressPrefix(chainID)
	if err := validatePrintableASCII(text); err != nil {
		return PublicKey{}, fmt.Errorf("invalid address: %w", err)
	}
	if !hasAddressLength(text) {
		return PublicKey{}, fmt.Errorf("invalid address: it has %d characters, expected %d that start with %s1", len(text), AddressLength, expectedPrefix)
	}
	prefix, symbols, err := decodeBech32m(text)
	if err != nil {
		return PublicKey{}, fmt.Errorf("invalid address: %w", err)
	}
	if prefix != expectedPrefix && prefix != addressPrefixStart {
		return PublicKey{}, fmt.Errorf("%w: its prefix is %q, expected %q", ErrOtherNetwork, prefix, expectedPrefix)
	}
	decoded := regroupBits(symbols, bitsPerBase32Char, 8)
	if len(symbols) != addressSymbolCount || decoded[len(PublicKey{})] != 0 {
		return PublicKey{}, errors.New("invalid address: its data is not a key of 32 bytes with zeros as padding")
	}
	return PublicKey(decoded), nil
}

// ParseAddressOfAnyNetwork is ParseAddress for the accounts of a genesis, whose chain id is not known yet.
func ParseAddressOfAnyNetwork(text string) (PublicKey, error) {
	if prefix, symbols, err := decodeBech32m(text); err == nil && len(text) == AddressLength && strings.HasPrefix(prefix, addressPrefixStart) {
		text = encodeBech32m(addressPrefixStart, symbols)
	} else if !hasAddressLength(text) && validatePrintableASCII(text) == nil {
		return PublicKey{}, fmt.Errorf("invalid address: it has %d characters, expected %d or %d that start with %s",
			len(text), AddressLength-prefixSymbolCount, AddressLength, addressPrefixStart)
	}
	return ParseAddress(Hash{}, text)
}

func hasAddressLength(text string) bool {
	return len(text) == AddressLength || len(text) == AddressLength-prefixSymbolCount
}

// ParseAddressOrHex is ParseAddress, but also accepts a public key of 64 hex digits.
// Hex has no checksum: if isHex is set, pay the key only if it has an account.
func ParseAddressOrHex(chainID Hash, text string) (key PublicKey, isHex bool, err error) {
	if len(text) == hex.EncodedLen(len(key)) {
		if _, err := hex.Decode(key[:], []byte(text)); err == nil {
			return key, true, nil
		}
	}
	if key, err = ParseAddress(chainID, text); err != nil && !hasAddressLength(text) && validatePrintableASCII(text) == nil {
		err = fmt.Errorf("%w, or 64 hex digits", err)
	}
	return key, false, err
}

// invisibleCharacterNames holds the characters that editors and spreadsheets most often add.
var invisibleCharacterNames = map[rune]string{
	'\t': "a tab", '\n': "a line feed", '\r': "a carriage return", ' ': "a space", '\u00a0': "a no-break space",
	'\u00ad': "a soft hyphen", '\u200b': "a zero-width space", '\u200e': "a left-to-right mark", '\ufeff': "a byte order mark",
}

// validatePrintableASCII returns an error that names the first character outside of '!' to '~'.
func validatePrintableASCII(text string) error {
	for index, character := range text {
		switch name, hasName := invisibleCharacterNames[character]; {
		case hasName:
			return fmt.Errorf("character %d is %s (%U)", index+1, name, character)
		case character == utf8.RuneError:
			return fmt.Errorf("character %d is not ASCII and starts with the byte %#x", index+1, text[index])
		case character < '!' || character > '~':
			return fmt.Errorf("character %d is %#U, which is not printable ASCII", index+1, character)
		}
	}
	return nil
}
