//go:build !purego

package simd

import (
	"sync/atomic"

	"github.com/oasisprotocol/curve25519-voi/curve"

	"github.com/bulrush-network/bulrush/internal/chain"
)

// multipleShifts has the exponents n of the multiples [2^n]A that a keyTable holds.
var multipleShifts = [multipleCount]int{0, 8, 128, 136}

const multipleCount = 4

// keyTable holds the multiples, decompressed, of -B and of each fixed key. A batch whose keys are all in the
// table decompresses only its R points, and each key's scalar becomes four terms with 8 bits per lane, like a
// randomizer. So all terms share their buckets, which leaves a quarter of the bucket sums and half of the doublings.
type keyTable struct {
	// pointIndexes maps a fixed key to the index of its first multiple in points. The term of -B has index 0 and
	// no entry, because -B is also a valid key, and two terms must not share their scalars.
	pointIndexes map[[32]byte]uint16
	points       []affineBatch
}

// keyMultiples holds the encoding of each multiple of a key.
type keyMultiples [multipleCount][32]byte

// lastMultiples has the keys of the last table with fixed keys. A stored map is immutable.
// It saves the doublings for each key that remains when the validator set changes.
var lastMultiples atomic.Pointer[map[chain.PublicKey]*keyMultiples]

// computeMultiples returns nil if key is not on the curve.
func computeMultiples(key chain.PublicKey) *keyMultiples {
	if last := lastMultiples.Load(); last != nil && (*last)[key] != nil {
		return (*last)[key]
	}
	point, err := curve.NewEdwardsPoint().SetCompressedY((*curve.CompressedEdwardsY)(&key))
	if err != nil {
		return nil
	}
	multiples := &keyMultiples{key}
	for index := 1; index < multipleCount; index++ {
		for range multipleShifts[index] - multipleShifts[index-1] {
			point.Add(point, point)
		}
		(*curve.CompressedEdwardsY)(&multiples[index]).SetEdwardsPoint(point)
	}
	return multiples
}

// newKeyTable takes at most chain.MaxValidators keys. It omits those that are not on the curve.
func newKeyTable(kernels *kernelSet, keys []chain.PublicKey) *keyTable {
	table, multiplesByKey := &keyTable{pointIndexes: map[[32]byte]uint16{}}, map[chain.PublicKey]*keyMultiples{}
	var encodings []*[32]byte
	for keyIndex, key := range append([]chain.PublicKey{*negativeBasePoint}, keys...) {
		if multiples := computeMultiples(key); multiples != nil {
			if multiplesByKey[key] = multiples; keyIndex != 0 {
				table.pointIndexes[key] = uint16(len(encodings))
			}
			for index := range multiples {
				encodings = append(encodings, &multiples[index])
			}
		}
	}
	if len(keys) != 0 {
		lastMultiples.Store(&multiplesByKey)
	}
	d := &decompressor{kernelReference: kernelReference{kernels: kernels}}
	if !d.decompressAll(&table.points, encodings) {
		panic("a point that the library decompresses is not on the curve")
	}
	kernels.convertPoints(table.points)
	return table
}

// findKeyRanges sets ranges to the terms of -B and of each distinct key in table, and reports
// whether table has all of them.
func (w *workspace) findKeyRanges(table *keyTable) bool {
	w.tableScalars = resizeSlice(w.tableScalars, batchWidth*len(table.points))
	w.ranges = append(w.ranges[:0], termRange{&table.points[0], &w.tableScalars[0], 0, multipleCount})
	for _, encoding := range w.encodings[w.terms.firstWide+1:] {
		index, found := table.pointIndexes[*encoding]
		if !found {
			return false
		}
		w.ranges = append(w.ranges, termRange{&table.points[0], &w.tableScalars[0], int(index), int(index) + multipleCount})
	}
	return true
}

// sumTableTerms is biasKeyScalars and sumTerms for a batch whose keys findKeyRanges has found. plan is one of bytePlans.
func (w *workspace) sumTableTerms(plan *windowPlan) {
	bias := plan.bias | plan.bias<<8
	for index, keyRange := range w.ranges {
		scalars := (*[multipleCount]halfScalar)(w.tableScalars[keyRange.first:])
		w.sums[index].storeBiased(&scalars[0], &scalars[2], bias, bias)
		// The plan ignores the upper 8 bits of each lane.
		scalars[1], scalars[3] = halfScalar{scalars[0][0] >> 8, scalars[0][1] >> 8}, halfScalar{scalars[2][0] >> 8, scalars[2][1] >> 8}
	}
	w.ranges = append(w.ranges, termRange{&w.terms.points[0], &w.terms.lowHalves[0], 0, w.terms.firstWide})
	w.multiscalar.kernels.convertPoints(w.terms.points)
	w.total = identityPoint
	w.addHalves(plan, len(w.ranges)-1, w.ranges...)
}
