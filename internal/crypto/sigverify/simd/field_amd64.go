//go:build !purego

package simd

import (
	"encoding/binary"
	"math/big"
	"math/bits"
	"slices"
)

var (
	fieldModulus = new(big.Int).Sub(new(big.Int).Lsh(big.NewInt(1), 255), big.NewInt(19))

	fieldZero      = new(fieldBatch)
	fieldOne       = newConstantBatch(big.NewInt(1))
	curveD         = newConstantBatch(divideModular(-121665, 121666))
	curveTwoD      = newConstantBatch(divideModular(-2*121665, 121666))
	sqrtOfMinusOne = newConstantBatch(new(big.Int).Exp(big.NewInt(2), new(big.Int).Rsh(fieldModulus, 2), fieldModulus))
)

func divideModular(numerator, denominator int64) *big.Int {
	quotient := new(big.Int).ModInverse(big.NewInt(denominator), fieldModulus)
	return quotient.Mod(quotient.Mul(quotient, big.NewInt(numerator)), fieldModulus)
}

// encodeInteger returns value, which must be below 2^256, in little-endian order.
func encodeInteger(value *big.Int) *[32]byte {
	var encoded [32]byte
	slices.Reverse(value.FillBytes(encoded[:]))
	return &encoded
}

func loadWords(encoded *[32]byte) [4]uint64 {
	return [4]uint64{
		binary.LittleEndian.Uint64(encoded[0:]), binary.LittleEndian.Uint64(encoded[8:]),
		binary.LittleEndian.Uint64(encoded[16:]), binary.LittleEndian.Uint64(encoded[24:]),
	}
}

func newConstantBatch(value *big.Int) *fieldBatch {
	batch, encoded := new(fieldBatch), encodeInteger(value)
	for lane := range batchWidth {
		batch.setEncodedLane(lane, encoded)
	}
	return batch
}

// setLane stores the low 255 bits of four little-endian words, which need not be below p.
func (b *fieldBatch) setLane(lane int, word0, word1, word2, word3 uint64) {
	b[0][lane] = word0 & limbMask
	b[1][lane] = (word0>>51 | word1<<13) & limbMask
	b[2][lane] = (word1>>38 | word2<<26) & limbMask
	b[3][lane] = (word2>>25 | word3<<39) & limbMask
	b[4][lane] = word3 >> 12 & limbMask
}

func (b *fieldBatch) setEncodedLane(lane int, encoded *[32]byte) {
	order := binary.LittleEndian
	b.setLane(lane, order.Uint64(encoded[0:]), order.Uint64(encoded[8:]), order.Uint64(encoded[16:]), order.Uint64(encoded[24:]))
}

// decompressor holds the temporaries of point decompression, which a goroutine's
// stack would not align to cache lines.
type decompressor struct {
	x, y, u, v, base, power, saved, temporary fieldBatch
	kernelReference
}

// decompressPoints decodes up to 16 points and reports whether all are on the curve. It leaves their x in d.x.
// As ZIP-215 requires, it accepts y >= p, and x = 0 with the sign bit set.
func (d *decompressor) decompressPoints(out *affineBatch, encodings []*[32]byte) bool {
	x, u, v, temporary := &d.x, &d.u, &d.v, &d.temporary
	lanes, signLanes := len(encodings), d.loadEncodings(encodings)

	// The candidate x = u * (uv)^((p-5)/8) has v*x^2 = u or -u exactly if u/v is a square.
	d.kernels.multiplyBatch(&d.base, u, v)
	d.raiseBase(lanes)
	d.kernels.multiplyBatch(x, u, &d.power)
	rootLanes := d.findRootLanes(lanes)
	addBatchAVX2(temporary, v, u)
	negatedLanes, _ := classifyBatchAVX2(temporary)
	if bits.TrailingZeros16(^(rootLanes | negatedLanes)) < lanes {
		return false
	}
	d.kernels.multiplyBatch(temporary, x, sqrtOfMinusOne)
	selectBatchAVX2(x, temporary, ^rootLanes)
	d.storePoints(out, signLanes)
	return true
}

// loadEncodings sets y, and u = y^2 - 1 and v = d*y^2 + 1, which is never zero. A point has x^2 = u/v.
func (d *decompressor) loadEncodings(encodings []*[32]byte) (signLanes uint16) {
	for lane, encoded := range encodings {
		d.y.setEncodedLane(lane, encoded)
		signLanes |= uint16(encoded[31]>>7) << lane
	}
	d.kernels.squareBatch(&d.temporary, &d.y, 1, len(encodings))
	subtractBatchAVX2(&d.u, &d.temporary, fieldOne)
	d.kernels.multiplyBatch(&d.v, &d.temporary, curveD)
	addBatchAVX2(&d.v, &d.v, fieldOne)
	return signLanes
}

// findRootLanes multiplies v by x^2, and returns the lanes in which that equals u. Those from lanes on are unspecified.
func (d *decompressor) findRootLanes(lanes int) uint16 {
	d.kernels.squareBatch(&d.temporary, &d.x, 1, lanes)
	d.kernels.multiplyBatch(&d.v, &d.v, &d.temporary)
	subtractBatchAVX2(&d.temporary, &d.v, &d.u)
	rootLanes, _ := classifyBatchAVX2(&d.temporary)
	return rootLanes
}

// storePoints gives x the signs of signLanes, and sets out to the points (x, y).
func (d *decompressor) storePoints(out *affineBatch, signLanes uint16) {
	x, y, temporary := &d.x, &d.y, &d.temporary
	_, oddLanes := classifyBatchAVX2(x)
	subtractBatchAVX2(temporary, fieldZero, x)
	selectBatchAVX2(x, temporary, oddLanes^signLanes)

	d.kernels.multiplyBatch(temporary, y, curveTwoD)
	subtractBatchAVX2(&out.yMinusX, y, x)
	addBatchAVX2(&out.yPlusX, y, x)
	d.kernels.multiplyBatch(&out.twoDXY, temporary, x)
	subtractBatchAVX2(&out.negativeTwoDXY, fieldZero, &out.twoDXY)
}

// raiseBase sets power to base^((p-5)/8) = base^(2^252 - 3).
func (d *decompressor) raiseBase(lanes int) {
	// appendBits shifts the exponent of power left by count and adds that of factor.
	appendBits := func(count int, factor *fieldBatch) {
		d.kernels.squareBatch(&d.temporary, &d.power, count, lanes)
		d.kernels.multiplyBatch(&d.power, &d.temporary, factor)
	}
	// The comments give the number of one bits that make up the exponent.
	d.power = d.base
	appendBits(1, &d.base)  // 2
	appendBits(2, &d.power) // 4
	appendBits(1, &d.base)  // 5
	for _, count := range [...]int{5, 25} {
		d.saved = d.power
		appendBits(count, &d.power)   // 10, 50
		appendBits(2*count, &d.power) // 20, 100
		appendBits(count, &d.saved)   // 25, 125
	}
	appendBits(125, &d.power) // 250
	appendBits(2, &d.base)    // (2^250 - 1)*4 + 1
}
