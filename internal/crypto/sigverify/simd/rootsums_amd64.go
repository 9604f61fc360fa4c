//go:build !purego

package simd

import (
	"encoding/binary"
	"math/bits"

	"github.com/bulrush-network/bulrush/internal/chain"
)

// A point has x^2 = u/v, so its root w = x*v has the known square a = u*v, and x = u/w. Let e1 to e4 be the elementary symmetric
// polynomials of four roots, and E1 to E4 those of their squares. The root sum is s = e1, and
//
//	e2 = (s^2 - E1)/2,  K = (e2^2 - E2)/2,  e4 = N/D,  N = s^2*E3 - K^2 - E4,  D = 2(K - e2*s^2),  e3 = (K + e4)/s.
//
// Each root satisfies w^4 - e1*w^3 + e2*w^2 - e3*w + e4 = 0, which is linear in w once w^2 is replaced by a:
//
//	x = u/w = u*(D*s^2*a + D*K + N) / (s*D*a*(a + e2) + s*N).
//
// All denominators of a lane share one inversion, so a point costs 19 multiplications.

const rootsPerSum = RootSumBlockPoints / batchWidth

var fieldHalf = newConstantBatch(divideModular(1, 2))

// rootSolver holds the temporaries of one block of root sums.
type rootSolver struct {
	differences, squares [rootsPerSum]fieldBatch
	// symmetric holds E1 to E4.
	symmetric                 [rootsPerSum]fieldBatch
	pairSums, pairProducts    [2]fieldBatch
	sum, sumSquare, e2, k     fieldBatch
	e4Numerator, e4Divisor    fieldBatch
	slope, offset             fieldBatch
	divisorSlope, divisorBase fieldBatch
	// product is that of all denominators so far, and after the inversion its inverse.
	product fieldBatch
}

// pendingBatch is the content of an affineBatch between the two passes of recoverPoints.
type pendingBatch struct {
	y, numerator, denominator *fieldBatch
}

func getPendingBatch(points *affineBatch) pendingBatch {
	return pendingBatch{&points.yMinusX, &points.yPlusX, &points.twoDXY}
}

// recoverPoints decompresses the terms of the whole blocks of rootSums, apart from those that it appends to missedTerms.
// It returns the number of terms in those blocks.
func (w *workspace) recoverPoints() (termCount int) {
	blockCount := min(len(w.rootSums)/RootSumBlockBytes, len(w.encodings)/RootSumBlockPoints)
	if blockCount == 0 {
		return 0
	}
	multiply, product := w.decompressor.kernels.multiplyBatch, &w.solver.product
	*product = *fieldOne
	w.signLanes = w.signLanes[:0]
	for block := range blockCount {
		w.solveBlock(block)
	}
	w.invertBatch(product)
	for batch := blockCount*rootsPerSum - 1; batch >= 0; batch-- {
		pending := getPendingBatch(&w.terms.points[batch])
		next := getPendingBatch(&w.terms.points[max(0, batch-1)])
		prefetchFieldAVX2(next.numerator)
		multiply(&w.x, product, pending.numerator)
		prefetchFieldAVX2(next.denominator)
		multiply(product, product, pending.denominator)
		prefetchFieldAVX2(next.y)
		prefetchFieldAVX2(&w.terms.points[batch].negativeTwoDXY)
		w.y = *pending.y
		for missed := ^w.storeRecovered(&w.terms.points[batch], w.signLanes[batch]); missed != 0; missed &= missed - 1 {
			w.missedTerms = append(w.missedTerms, batch*batchWidth+bits.TrailingZeros16(missed))
		}
	}
	return blockCount * RootSumBlockPoints
}

// solveBlock stores the pendingBatch of each batch of block. Its numerator includes the product of all earlier denominators.
func (w *workspace) solveBlock(block int) {
	s, multiply, temporary := &w.solver, w.decompressor.kernels.multiplyBatch, &w.temporary
	points := w.terms.points[block*rootsPerSum:][:rootsPerSum]
	for member := range points {
		first := (block*rootsPerSum + member) * batchWidth
		prefetchFieldAVX2(getPendingBatch(&points[member]).y)
		w.signLanes = append(w.signLanes, w.loadEncodings(w.encodings[first:][:batchWidth]))
		*getPendingBatch(&points[member]).y, s.differences[member] = w.y, w.u
		multiply(&s.squares[member], &w.u, &w.v)
	}
	for lane := range batchWidth {
		s.sum.setEncodedLane(lane, (*[32]byte)(w.rootSums[block*RootSumBlockBytes+32*lane:]))
	}
	s.computeSymmetric(w.decompressor.kernels, temporary)
	s.computeCoefficients(w.decompressor.kernels, temporary)
	for member := range points {
		pending, square := getPendingBatch(&points[member]), &s.squares[member]
		prefetchFieldAVX2(pending.numerator)
		multiply(temporary, square, &s.slope)
		prefetchFieldAVX2(pending.denominator)
		addBatchAVX2(&w.u, square, &s.e2)
		addBatchAVX2(temporary, temporary, &s.offset)
		multiply(&w.u, &w.u, square)
		multiply(temporary, temporary, &s.differences[member])
		multiply(&w.u, &w.u, &s.divisorSlope)
		multiply(pending.numerator, temporary, &s.product)
		addBatchAVX2(pending.denominator, &w.u, &s.divisorBase)
		// A zero would erase the other points of its lane.
		if zeroLanes, _ := classifyBatchAVX2(pending.denominator); zeroLanes != 0 {
			selectBatchAVX2(pending.denominator, fieldOne, zeroLanes)
		}
		multiply(&s.product, &s.product, pending.denominator)
	}
}

// computeSymmetric sets symmetric from squares.
func (s *rootSolver) computeSymmetric(kernels *kernelSet, temporary *fieldBatch) {
	sums, products := &s.pairSums, &s.pairProducts
	for pair := range sums {
		addBatchAVX2(&sums[pair], &s.squares[2*pair], &s.squares[2*pair+1])
		kernels.multiplyBatch(&products[pair], &s.squares[2*pair], &s.squares[2*pair+1])
	}
	addBatchAVX2(&s.symmetric[0], &sums[0], &sums[1])
	kernels.multiplyBatch(&s.symmetric[1], &sums[0], &sums[1])
	addBatchAVX2(temporary, &products[0], &products[1])
	addBatchAVX2(&s.symmetric[1], &s.symmetric[1], temporary)
	kernels.multiplyBatch(&s.symmetric[2], &sums[0], &products[1])
	kernels.multiplyBatch(temporary, &sums[1], &products[0])
	addBatchAVX2(&s.symmetric[2], &s.symmetric[2], temporary)
	kernels.multiplyBatch(&s.symmetric[3], &products[0], &products[1])
}

// computeCoefficients sets e2 and the terms of x = u*(slope*a + offset) / (divisorSlope*a*(a + e2) + divisorBase).
func (s *rootSolver) computeCoefficients(kernels *kernelSet, temporary *fieldBatch) {
	multiply, numerator, divisor := kernels.multiplyBatch, &s.e4Numerator, &s.e4Divisor
	multiply(&s.sumSquare, &s.sum, &s.sum)
	subtractBatchAVX2(&s.e2, &s.sumSquare, &s.symmetric[0])
	multiply(&s.e2, &s.e2, fieldHalf)
	multiply(&s.k, &s.e2, &s.e2)
	subtractBatchAVX2(&s.k, &s.k, &s.symmetric[1])
	multiply(&s.k, &s.k, fieldHalf)

	multiply(numerator, &s.sumSquare, &s.symmetric[2])
	multiply(temporary, &s.k, &s.k)
	multiply(divisor, &s.e2, &s.sumSquare)
	subtractBatchAVX2(numerator, numerator, temporary)
	subtractBatchAVX2(divisor, &s.k, divisor)
	subtractBatchAVX2(numerator, numerator, &s.symmetric[3])
	addBatchAVX2(divisor, divisor, divisor)

	multiply(&s.slope, divisor, &s.sumSquare)
	multiply(&s.offset, divisor, &s.k)
	multiply(&s.divisorSlope, &s.sum, divisor)
	multiply(&s.divisorBase, &s.sum, numerator)
	addBatchAVX2(&s.offset, &s.offset, numerator)
}

// invertBatch replaces value by value^(p-2) = (value^((p-5)/8))^8 * value^3. It overwrites base, power, saved and temporary.
func (d *decompressor) invertBatch(value *fieldBatch) {
	d.base = *value
	d.raiseBase(batchWidth)
	d.kernels.squareBatch(value, &d.power, 3, batchWidth)
	for range 3 {
		d.kernels.multiplyBatch(value, value, &d.base)
	}
}

// storeRecovered sets out to the points (x, y), and returns the lanes that are on the curve and whose x has the sign of signLanes.
// It checks the stored values, as 2(y-x)(y+x) = 2 + 2dxy*xy.
func (d *decompressor) storeRecovered(out *affineBatch, signLanes uint16) (validLanes uint16) {
	d.kernels.multiplyBatch(&d.temporary, &d.x, &d.y)
	subtractBatchAVX2(&out.yMinusX, &d.y, &d.x)
	addBatchAVX2(&out.yPlusX, &d.y, &d.x)
	d.kernels.multiplyBatch(&out.twoDXY, &d.temporary, curveTwoD)
	d.kernels.multiplyBatch(&d.u, &out.yMinusX, &out.yPlusX)
	d.kernels.multiplyBatch(&d.v, &out.twoDXY, &d.temporary)
	subtractBatchAVX2(&d.u, &d.u, fieldOne)
	subtractBatchAVX2(&out.negativeTwoDXY, fieldZero, &out.twoDXY)
	addBatchAVX2(&d.u, &d.u, &d.u)
	subtractBatchAVX2(&d.u, &d.u, &d.v)
	curveLanes, _ := classifyBatchAVX2(&d.u)
	_, oddLanes := classifyBatchAVX2(&d.x)
	return curveLanes &^ (oddLanes ^ signLanes)
}

// AppendRootSums appends up to maxBlockCount blocks of root sums of checks. It ends before a part of checks that has a
// point off the curve. It needs no square root for a point that a function of NewRetainingBatchFunction has recently seen.
func (set InstructionSet) AppendRootSums(buffer []byte, checks []chain.SignatureCheck, maxBlockCount int) []byte {
	w, workspaces := takeWorkspace(kernelSets[set], len(checks))
	defer workspaces.Put(w)
	defer func() { clear(w.encodings[:cap(w.encodings)]) }()
	w.batchOptions = batchOptions{commitmentHints: loadCommitmentHints}
	for first := 0; first < len(checks) && maxBlockCount > 0; first += maxBatchSize {
		w.collectPoints(checks[first:min(first+maxBatchSize, len(checks))])
		termCount := len(w.encodings)
		if len(checks) > maxBatchSize {
			// No batch has all the keys.
			termCount = w.terms.firstWide
		}
		blockCount := min(maxBlockCount, termCount/RootSumBlockPoints)
		w.encodings, maxBlockCount = w.encodings[:blockCount*RootSumBlockPoints], maxBlockCount-blockCount
		if !w.decompressTerms() {
			break
		}
		for block := range blockCount {
			buffer = w.appendBlockSums(buffer, w.terms.points[block*rootsPerSum:][:rootsPerSum])
		}
	}
	return buffer
}

// appendBlockSums uses 4x(1 + d*y^2) = 2(2x) + (2dxy)(2y).
func (d *decompressor) appendBlockSums(buffer []byte, points []affineBatch) []byte {
	sum := &d.saved
	*sum = *fieldZero
	for member := range points {
		point := &points[member]
		subtractBatchAVX2(&d.x, &point.yPlusX, &point.yMinusX)
		addBatchAVX2(&d.y, &point.yPlusX, &point.yMinusX)
		d.kernels.multiplyBatch(&d.temporary, &d.y, &point.twoDXY)
		addBatchAVX2(&d.x, &d.x, &d.x)
		addBatchAVX2(sum, sum, &d.x)
		addBatchAVX2(sum, sum, &d.temporary)
	}
	d.kernels.multiplyBatch(sum, sum, fieldHalf)
	d.kernels.multiplyBatch(sum, sum, fieldHalf)
	for lane := range batchWidth {
		for _, word := range sum.packLane(lane) {
			buffer = binary.LittleEndian.AppendUint64(buffer, word)
		}
	}
	return buffer
}
