package main

import (
	"github.com/mmcloughlin/avo/operand"
	"github.com/mmcloughlin/avo/reg"
)

// These sizes mirror the types bucket, affineBatch and halfScalar of package simd.
const (
	bucketLimbBytes  = coordinateCount * 8
	bucketBytes      = limbCount * bucketLimbBytes
	affineBatchBytes = 4 * fieldBatchBytes
	halfScalarBytes  = 16
)

// bucketInstructions moves buckets in and out of vectors with shuffles, because gather and
// scatter instructions are microcoded on AMD processors.
type bucketInstructions interface {
	// gatherLimbs transposes one limb of each lane's bucket into one register per coordinate.
	gatherLimbs(limbs []operand.Mem) [coordinateCount]reg.VecVirtual
	// scatterLimbs is the inverse of gatherLimbs.
	scatterLimbs(limbs []operand.Mem, coordinates [coordinateCount]reg.VecVirtual)
	// findNegativeLanes selects each lane whose 16 bits at scalar lack the bit at signBit.
	findNegativeLanes(scalar, signBit operand.Mem) reg.Register
	// broadcastSigned broadcasts the limb at positive, and that at negative to negativeLanes.
	broadcastSigned(positive, negative operand.Mem, negativeLanes reg.Register) vector
}

// bucketAddresses holds one bucket per lane.
type bucketAddresses []operand.Mem

func (b bucketAddresses) getLimbAddresses(limb int) (addresses []operand.Mem) {
	for _, bucket := range b {
		addresses = append(addresses, bucket.Offset(limb*bucketLimbBytes))
	}
	return addresses
}

// unpackLanes returns the even and the odd lanes of a and b, interleaved.
func unpackLanes(a, b reg.VecVirtual) [2]reg.VecVirtual {
	result := [2]reg.VecVirtual{target.newRegister(), target.newRegister()}
	asm.VPUNPCKLQDQ(b, a, result[0])
	asm.VPUNPCKHQDQ(b, a, result[1])
	return result
}

// gatherBuckets transposes buckets into the pointVector at point.
func gatherBuckets(point operand.Mem, buckets bucketAddresses) {
	for limb := range limbCount {
		for coordinate, register := range target.gatherLimbs(buckets.getLimbAddresses(limb)) {
			target.emitMove(register, getElement(point, coordinate).getLimbAddress(limb))
		}
	}
}

// scatterBuckets is the inverse of gatherBuckets.
func scatterBuckets(buckets bucketAddresses, point operand.Mem) {
	for limb := range limbCount {
		var coordinates [coordinateCount]reg.VecVirtual
		for index := range coordinates {
			coordinates[index] = loadRegister(getElement(point, index).getLimbAddress(limb))
		}
		target.scatterLimbs(buckets.getLimbAddresses(limb), coordinates)
	}
}

// locateBuckets returns each lane's bucket for the digits at scalar, and the lanes whose digit is negative.
func locateBuckets(rows, scalar operand.Mem) (buckets bucketAddresses, negativeLanes reg.Register) {
	// The window struct holds the BEXTR control, the sign bit and the table of row offsets.
	window, control := loadPointer("window"), asm.GP32()
	negativeLanes = target.findNegativeLanes(scalar, window.Offset(4))
	asm.MOVL(window, control)
	for lane := range target.getLaneCount() {
		offset := asm.GP64()
		asm.MOVWQZX(scalar.Offset(2*lane), offset)
		asm.BEXTRL(control, offset.As32(), offset.As32())
		asm.MOVLQZX(window.Offset(8).Idx(offset, 4), offset)
		buckets = append(buckets, rows.Offset(lane*bucketBytes).Idx(offset, 1))
	}
	return buckets, negativeLanes
}

// prefetchNextBatch prefetches the 16th part, selected by lane, of the affineBatch after the one at
// address. A point has one limb in each of 20 cache lines, a pattern that the hardware does not
// predict. A prefetch beyond the array cannot fault.
func prefetchNextBatch(address, lane reg.Register) {
	const partBytes = affineBatchBytes / batchWidth
	offset := asm.GP64()
	asm.IMUL3Q(operand.U32(partBytes), lane, offset)
	for line := 0; line < partBytes; line += cacheLineBytes {
		asm.PREFETCHT0(operand.Mem{Base: address, Index: offset, Scale: 1, Disp: affineBatchBytes + line})
	}
}

// locateTerm returns the address of the first limb of the point at index.
func locateTerm(index reg.Register) operand.Mem {
	address, lane := asm.GP64(), asm.GP64()
	asm.MOVQ(index, address)
	asm.SHRQ(operand.U8(4), address)
	asm.IMUL3Q(operand.U32(affineBatchBytes), address, address)
	asm.ADDQ(getParameterAddress("points"), address)
	asm.MOVQ(index, lane)
	asm.ANDQ(operand.U8(15), lane)
	prefetchNextBatch(address, lane)
	asm.LEAQ(operand.Mem{Base: address, Index: lane, Scale: 8}, address)
	return operand.Mem{Base: address}
}

func generateBucketKernels() {
	beginFunction("loadBucketRow", "func(out, row *uint64)")
	out, row := loadPointer("out"), loadPointer("row")
	var rowBuckets bucketAddresses
	for lane := range laneCount {
		rowBuckets = append(rowBuckets, row.Offset(lane*bucketBytes))
	}
	for lane := 0; lane < laneCount; lane += target.getLaneCount() {
		gatherBuckets(out.Offset(8*lane), rowBuckets[lane:][:target.getLaneCount()])
	}
	endFunction()

	beginFunction("accumulateTerms", "func(buckets, window, points *uint64, digits *uint16, first, end int)")
	scratch := allocateAligned(curveScratchBytes + pointBytes)
	c, point := newCurve(scratch), scratch.Offset(curveScratchBytes)
	c.hasBucketFormat = true
	rows, index := loadPointer("buckets"), loadParameter("first")
	asm.Label("loop")
	scalar := asm.GP64()
	asm.IMUL3Q(operand.U8(halfScalarBytes), index, scalar)
	asm.ADDQ(getParameterAddress("digits"), scalar)
	buckets, negativeLanes := locateBuckets(rows, operand.Mem{Base: scalar})
	gatherBuckets(point, buckets)
	term := locateTerm(index)
	// selectField broadcasts one field of the affine point, and another in the negative lanes.
	selectField := func(positive, negative int) factor {
		return c.convertOperand(func(limb int) vector {
			return target.broadcastSigned(getBatchElement(term.Offset(positive*fieldBatchBytes)).getLimbAddress(limb),
				getBatchElement(term.Offset(negative*fieldBatchBytes)).getLimbAddress(limb), negativeLanes)
		})
	}
	sum := getPoint(point)
	c.addOperand(sum, selectField(0, 1), selectField(1, 0), selectField(2, 3), func() element { return c.loadSummand(sum.z) })
	scatterBuckets(buckets, point)
	asm.INCQ(index)
	asm.CMPQ(index, getParameterAddress("end"))
	asm.JLT(operand.LabelRef("loop"))
	endFunction()
}
