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

// wideScalar is a little-endian sum of at most maxBatchSize products of a 126-bit
// and a 512-bit integer, so it is below 2^652.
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

func subtractWords(a, b [4]uint64) (difference [4]uint64, borrow uint64) {
	difference[0], borrow = bits.Sub64(a[0], b[0], 0)
	difference[1], borrow = bits.Sub64(a[1], b[1], borrow)
	difference[2], borrow = bits.Sub64(a[2], b[2], borrow)
	difference[3], borrow = bits.Sub64(a[3], b[3], borrow)
	return difference, borrow
}

// addWords returns a + b modulo 2^256.
func addWords(a, b [4]uint64) (sum [4]uint64) {
	var carry uint64
	sum[0], carry = bits.Add64(a[0], b[0], 0)
	sum[1], carry = bits.Add64(a[1], b[1], carry)
	sum[2], carry = bits.Add64(a[2], b[2], carry)
	sum[3], _ = bits.Add64(a[3], b[3], carry)
	return sum
}

func isCanonicalScalar(scalar [4]uint64) bool {
	_, borrow := subtractWords(scalar, groupOrder)
	return borrow == 1
}

// addProduct adds multiplier * factor to sum, which must have room for the result.
func addProduct(sum []uint64, multiplier uint64, factor []uint64) {
	var carry uint64
	for index, word := range factor {
		high, low := bits.Mul64(multiplier, word)
		low, overflow := bits.Add64(low, sum[index], 0)
		high, _ = bits.Add64(high, 0, overflow)
		sum[index], overflow = bits.Add64(low, carry, 0)
		carry, _ = bits.Add64(high, 0, overflow)
	}
	for index := len(factor); carry != 0; index++ {
		sum[index], carry = bits.Add64(sum[index], carry, 0)
	}
}

func (w *wideScalar) addRandomized(randomizer halfScalar, factor []uint64) {
	addProduct(w[:], randomizer[0], factor)
	addProduct(w[1:], randomizer[1], factor)
}

// reduceScalar returns a value below 2^254 that is congruent to w modulo L.
func (w *wideScalar) reduceScalar() [4]uint64 {
	// Seven products below 2^317 and a value below 2^256 sum to less than 2^320.
	folded := [5]uint64{w[0], w[1], w[2], w[3]}
	for index := range wordResidues {
		addProduct(folded[:], w[4+index], wordResidues[index][:])
	}
	// With folded = q*2^252 + r, the result is r + L - q*c. It is positive, as q*c < 2^193.
	var product [4]uint64
	addProduct(product[:], folded[3]>>60|folded[4]<<4, groupOrder[:2])
	addProduct(product[1:], folded[4]>>60, groupOrder[:2])
	remainder := [4]uint64{folded[0], folded[1], folded[2], folded[3] & (orderWord3 - 1)}
	result, _ := subtractWords(addWords(remainder, groupOrder), product)
	return result
}
