package types

import (
	"errors"
	"fmt"
	"strings"
)

// The constants of Bech32m, which BIP 350 defines.
const (
	bech32Alphabet    = "qpzry9x8gf2tvdw0s3jn54khce6mua7l"
	bech32Separator   = '1'
	bech32mConstant   = 0x2bc830a3
	checksumLength    = 6
	maxBech32Length   = 90
	bitsPerBase32Char = 5
)

var errChecksum = errors.New("the checksum does not match, so a character is wrong, missing or extra")

// checksumState is the remainder of a polynomial over GF(32) modulo the generator of the BCH code.
type checksumState uint32

func (s *checksumState) addSymbol(symbol byte) {
	overflow := *s >> 25
	*s = (*s&(1<<25-1))<<bitsPerBase32Char ^ checksumState(symbol)
	for bit, multiple := range [...]checksumState{0x3b6a57b2, 0x26508e6d, 0x1ea119fa, 0x3d4233dd, 0x2a1462b3} {
		*s ^= multiple * (overflow >> bit & 1)
	}
}

func computeRemainder(prefix string, symbols []byte) checksumState {
	state := checksumState(1)
	for index := range len(prefix) {
		state.addSymbol(prefix[index] >> bitsPerBase32Char)
	}
	state.addSymbol(0)
	for index := range len(prefix) {
		state.addSymbol(prefix[index] & 31)
	}
	for _, symbol := range symbols {
		state.addSymbol(symbol)
	}
	return state
}

// encodeBech32m requires a prefix in lower case and symbols below 32.
func encodeBech32m(prefix string, symbols []byte) string {
	state := computeRemainder(prefix, symbols)
	for range checksumLength {
		state.addSymbol(0)
	}
	state ^= bech32mConstant
	text := append(append(make([]byte, 0, maxBech32Length), prefix...), bech32Separator)
	for _, symbol := range symbols {
		text = append(text, bech32Alphabet[symbol])
	}
	for index := range checksumLength {
		text = append(text, bech32Alphabet[state>>(bitsPerBase32Char*(checksumLength-1-index))&31])
	}
	return string(text)
}

// decodeBech32m returns the prefix in lower case, and the symbols without the checksum.
func decodeBech32m(text string) (prefix string, symbols []byte, err error) {
	if err := validatePrintableASCII(text); err != nil {
		return "", nil, err
	}
	if len(text) > maxBech32Length {
		return "", nil, fmt.Errorf("it has %d characters, expected at most %d", len(text), maxBech32Length)
	}
	lowerCase := strings.ToLower(text)
	if text != lowerCase && text != strings.ToUpper(text) {
		return "", nil, errors.New("it mixes upper and lower case")
	}
	separatorIndex := strings.LastIndexByte(lowerCase, bech32Separator)
	if separatorIndex < 1 || len(text)-separatorIndex <= checksumLength {
		return "", nil, fmt.Errorf("expected a prefix, the separator %q and at least %d further characters", bech32Separator, checksumLength)
	}
	for index := separatorIndex + 1; index < len(text); index++ {
		symbol := strings.IndexByte(bech32Alphabet, lowerCase[index])
		if symbol < 0 {
			return "", nil, fmt.Errorf("character %d is %q, which Bech32m does not use", index+1, text[index])
		}
		symbols = append(symbols, byte(symbol))
	}
	if prefix = lowerCase[:separatorIndex]; computeRemainder(prefix, symbols) != bech32mConstant {
		return "", nil, errChecksum
	}
	return prefix, symbols[:len(symbols)-checksumLength], nil
}

// regroupBits splits the big-endian bit string of values into groups of outputBits. It pads the last group with zeros.
func regroupBits(values []byte, inputBits, outputBits int) []byte {
	groups := make([]byte, 0, (len(values)*inputBits+outputBits-1)/outputBits)
	buffer, bitCount, mask := 0, 0, 1<<outputBits-1
	for _, value := range values {
		buffer = (buffer<<inputBits | int(value)) & 0xffff
		for bitCount += inputBits; bitCount >= outputBits; bitCount -= outputBits {
			groups = append(groups, byte(buffer>>(bitCount-outputBits)&mask))
		}
	}
	if bitCount > 0 {
		groups = append(groups, byte(buffer<<(outputBits-bitCount)&mask))
	}
	return groups
}
