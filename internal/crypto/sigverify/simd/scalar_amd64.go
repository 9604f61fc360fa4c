//go:build !purego

package simd

import (
	"math/big"
	"math/bits"
)

// The group order is L = 2^252 + c, where c has 125 bits.
const (
	orderWord0 = 0x5812631a5cf5d3ed
	orderWord1 = 0x14def9dea2f79cd6
	orderWord3 = 1 << 60
)

// wideScalar is a little-endian sum of at most maxBatchSize products of a 122-bit
// and a 512-bit integer, so it is below 2^649.
type wideScalar [11]uint64

var (
	groupOrder = [4]uint64{orderWord0, orderWord1, 0, orderWord3}
	// wordResidues holds 2^(64i) mod L for i from 4 to 10.
	wordResidues = computeWordResidues()
)

func computeWordResidues() (residues [len(wideScalar{}) - 4][4]uint64) {
	order := new(big.Int).SetBits([]big.Word{orderWord0, orderWord1, 0, orderWord3})
	for index := range residues {
		power := new(big.Int).Lsh(big.NewInt(1), uint(64*(index+4)))
		residues[index] = loadWords(encodeInteger(power.Mod(power, order)))
	}
	return residues
}

func isCanonicalScalar(scalar *[4]uint64) bool {
	var borrow uint64
	for index, word := range scalar {
		_, borrow = bits.Sub64(word, groupOrder[index], borrow)
	}
	return borrow == 1
}

// The remaining functions keep words in variables, because the compiler keeps arrays in memory.

// multiplyAdd returns the two words of a*b + c + d.
func multiplyAdd(a, b, c, d uint64) (high, low uint64) {
	high, low = bits.Mul64(a, b)
	low, carry := bits.Add64(low, c, 0)
	high, _ = bits.Add64(high, 0, carry)
	low, carry = bits.Add64(low, d, 0)
	high, _ = bits.Add64(high, 0, carry)
	return high, low
}

// addRandomized adds randomizer * factor to w. factor has at most eight words.
func (w *wideScalar) addRandomized(randomizer0, randomizer1 uint64, factor []uint64) {
	// Each step adds two products to one word of w and to two carried words, which cannot overflow.
	var carry0, carry1, high uint64
	for index, word := range factor {
		high, w[index] = multiplyAdd(word, randomizer0, w[index], carry0)
		carry1, carry0 = multiplyAdd(word, randomizer1, high, carry1)
	}
	rest := w[len(factor):]
	rest[0], high = bits.Add64(rest[0], carry0, 0)
	rest[1], high = bits.Add64(rest[1], carry1, high)
	for index := 2; high != 0; index++ {
		rest[index], high = bits.Add64(rest[index], 0, high)
	}
}

// storeBiased stores bias plus a value below 2^254 that is congruent to w modulo L.
func (w *wideScalar) storeBiased(lowHalf, highHalf *halfScalar, lowBias, highBias uint64) {
	// Seven products below 2^317 and a value below 2^256 sum to less than 2^320.
	word0, word1, word2, word3, word4 := w[0], w[1], w[2], w[3], uint64(0)
	var carry uint64
	for index := range wordResidues {
		word, residue := w[4+index], &wordResidues[index]
		carry, word0 = multiplyAdd(word, residue[0], word0, 0)
		carry, word1 = multiplyAdd(word, residue[1], word1, carry)
		carry, word2 = multiplyAdd(word, residue[2], word2, carry)
		carry, word3 = multiplyAdd(word, residue[3], word3, carry)
		word4 += carry
	}
	// With that sum as q*2^252 + r, the value is r + L - q*c. It is positive, as q*c < 2^193.
	quotient0, quotient1 := word3>>60|word4<<4, word4>>60
	carry, product0 := bits.Mul64(quotient0, orderWord0)
	product2, product1 := multiplyAdd(quotient0, orderWord1, carry, 0)
	carry, product1 = multiplyAdd(quotient1, orderWord0, product1, 0)
	product3, product2 := multiplyAdd(quotient1, orderWord1, product2, carry)
	word0, carry = bits.Add64(word0, orderWord0, 0)
	word1, carry = bits.Add64(word1, orderWord1, carry)
	word2, carry = bits.Add64(word2, 0, carry)
	word3, _ = bits.Add64(word3&(orderWord3-1), orderWord3, carry)
	word0, carry = bits.Sub64(word0, product0, 0)
	word1, carry = bits.Sub64(word1, product1, carry)
	word2, carry = bits.Sub64(word2, product2, carry)
	word3, _ = bits.Sub64(word3, product3, carry)
	// The value is below a quarter of 2^256, and a bias below two-thirds, so their sum does not overflow.
	word0, carry = bits.Add64(word0, lowBias, 0)
	word1, carry = bits.Add64(word1, lowBias, carry)
	word2, carry = bits.Add64(word2, highBias, carry)
	word3, _ = bits.Add64(word3, highBias, carry)
	*lowHalf, *highHalf = halfScalar{word0, word1}, halfScalar{word2, word3}
}
