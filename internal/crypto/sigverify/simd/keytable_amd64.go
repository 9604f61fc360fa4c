//go:build !purego

package simd

import (
	"sync/atomic"

	"github.com/oasisprotocol/curve25519-voi/curve"
	"github.com/oasisprotocol/curve25519-voi/curve/scalar"

	"github.com/bulrush-network/bulrush/internal/chain"
)

// keyTable holds A and [2^128]A, decompressed, for -B and each fixed key A. A batch whose keys are
// all in the table decompresses only its R points, and the two halves of each key's scalar become
// two terms of one 128-bit multiplication. That halves the bucket sums and the doublings.
type keyTable struct {
	// pointIndexes maps an encoding to the index of A in points. [2^128]A follows it.
	pointIndexes map[[32]byte]uint16
	points       []affineBatch
}

// lastMultiples maps each key A of the last table with fixed keys to the encoding of [2^128]A. A stored map is
// immutable. It saves a scalar multiplication for each key that remains when the validator set changes.
var lastMultiples atomic.Pointer[map[chain.PublicKey]*[32]byte]

// computeMultiple returns the encoding of [2^128]A, or nil if key is not on the curve.
func computeMultiple(key chain.PublicKey) *[32]byte {
	if last := lastMultiples.Load(); last != nil && (*last)[key] != nil {
		return (*last)[key]
	}
	point, err := curve.NewEdwardsPoint().SetCompressedY((*curve.CompressedEdwardsY)(&key))
	if err != nil {
		return nil
	}
	factor, _ := scalar.NewFromCanonicalBytes([]byte{16: 1, 31: 0}) // 2^128 is canonical.
	return (*[32]byte)(curve.NewCompressedEdwardsY().SetEdwardsPoint(point.Mul(point, factor)))
}

// newKeyTable takes at most chain.MaxValidators keys. It omits those that are not on the curve.
func newKeyTable(kernels *kernelSet, keys []chain.PublicKey) *keyTable {
	table, multiples := &keyTable{pointIndexes: map[[32]byte]uint16{}}, map[chain.PublicKey]*[32]byte{}
	var encodings []*[32]byte
	for _, key := range append([]chain.PublicKey{*negativeBasePoint}, keys...) {
		if multiple := computeMultiple(key); multiple != nil {
			table.pointIndexes[key], multiples[key] = uint16(len(encodings)), multiple
			encodings = append(encodings, (*[32]byte)(&key), multiple)
		}
	}
	if len(keys) != 0 {
		lastMultiples.Store(&multiples)
	}
	d := &decompressor{kernelReference: kernelReference{kernels: kernels}}
	if !d.decompressAll(&table.points, encodings) {
		panic("a point that the library decompresses is not on the curve")
	}
	return table
}

// findKeyRanges sets ranges to the terms of -B and of each distinct key in table, and reports
// whether table has all of them.
func (w *workspace) findKeyRanges(table *keyTable) bool {
	w.ranges = w.ranges[:0]
	w.tableScalars = resizeSlice(w.tableScalars, batchWidth*len(table.points))
	for _, encoding := range w.encodings[w.terms.firstWide:] {
		index, found := table.pointIndexes[*encoding]
		if !found {
			return false
		}
		w.ranges = append(w.ranges, termRange{&table.points[0], &w.tableScalars[0], int(index), int(index) + 2})
	}
	return true
}

// sumTableTerms is biasKeyScalars and sumTerms for a batch whose keys findKeyRanges has found.
func (w *workspace) sumTableTerms(plan *windowPlan) {
	for index, keyRange := range w.ranges {
		w.sums[index].storeBiased(&w.tableScalars[keyRange.first], &w.tableScalars[keyRange.first+1], plan.bias, plan.bias)
	}
	w.ranges = append(w.ranges, termRange{&w.terms.points[0], &w.terms.lowHalves[0], 0, w.terms.firstWide})
	w.total = identityPoint
	w.addHalves(plan, len(w.ranges)-1, w.ranges...)
}
