//go:build !purego

package simd

import (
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

// newKeyTable takes at most chain.MaxValidators keys. It omits those that are not on the curve.
func newKeyTable(kernels *kernelSet, keys []chain.PublicKey) *keyTable {
	factor, _ := scalar.NewFromCanonicalBytes([]byte{16: 1, 31: 0}) // 2^128 is canonical.
	table := &keyTable{pointIndexes: map[[32]byte]uint16{}}
	var encodings []*[32]byte
	for _, key := range append([]chain.PublicKey{*negativeBasePoint}, keys...) {
		point, err := curve.NewEdwardsPoint().SetCompressedY((*curve.CompressedEdwardsY)(&key))
		if err != nil {
			continue
		}
		multiple := curve.NewCompressedEdwardsY().SetEdwardsPoint(point.Mul(point, factor))
		table.pointIndexes[key] = uint16(len(encodings))
		encodings = append(encodings, (*[32]byte)(&key), (*[32]byte)(multiple))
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

// sumTableTerms is biasScalars and sumTerms for a batch whose keys findKeyRanges has found.
func (w *workspace) sumTableTerms() {
	randomizers := w.terms.lowHalves
	plan := chooseWindowPlan(len(randomizers) + 2*len(w.sums))
	bias := [4]uint64{plan.bias, plan.bias, plan.bias, plan.bias}
	for index, randomizer := range randomizers {
		biased := addWords([4]uint64{randomizer[0], randomizer[1]}, bias)
		randomizers[index] = halfScalar(biased[:2])
	}
	for index, keyRange := range w.ranges {
		biased := addWords(w.sums[index].reduceScalar(), bias)
		w.tableScalars[keyRange.first] = halfScalar(biased[:2])
		w.tableScalars[keyRange.first+1] = halfScalar(biased[2:])
	}
	w.ranges = append(w.ranges, termRange{&w.terms.points[0], &randomizers[0], 0, len(randomizers)})
	w.total = identityPoint
	w.addHalves(plan, w.ranges...)
}
