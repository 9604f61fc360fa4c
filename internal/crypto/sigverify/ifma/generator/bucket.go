package main

import (
	"github.com/mmcloughlin/avo/operand"
	"github.com/mmcloughlin/avo/reg"
)

// These sizes mirror the types bucket, fieldBatch, affineBatch and halfScalar of package ifma.
const (
	laneCount        = 8
	bucketLimbBytes  = coordinateCount * 8
	bucketBytes      = limbCount * bucketLimbBytes
	fieldBatchBytes  = 2 * elementBytes
	affineBatchBytes = 4 * fieldBatchBytes
	halfScalarBytes  = 16
)

// bucketAddresses holds one bucket per lane. Shuffles move buckets in and out of
// vectors, because gather and scatter instructions are microcoded on AMD processors.
type bucketAddresses [laneCount]operand.Mem

// lanePairs lists the two buckets whose limbs share a register before the transposition.
var lanePairs = [4][2]int{{0, 2}, {1, 3}, {4, 6}, {5, 7}}

// unpackLanes returns the even and the odd lanes of a and b, interleaved.
func unpackLanes(a, b reg.VecVirtual) [2]reg.VecVirtual {
	result := [2]reg.VecVirtual{asm.ZMM(), asm.ZMM()}
	asm.VPUNPCKLQDQ(b, a, result[0])
	asm.VPUNPCKHQDQ(b, a, result[1])
	return result
}

// gatherBuckets transposes eight buckets into the pointVector at point.
func gatherBuckets(point operand.Mem, buckets bucketAddresses) {
	for limb := range limbCount {
		var rows [4]reg.VecVirtual
		for index, lanes := range lanePairs {
			rows[index] = asm.ZMM()
			asm.VBROADCASTI64X4(buckets[lanes[0]].Offset(limb*bucketLimbBytes), rows[index])
			asm.VINSERTI64X4(operand.U8(1), buckets[lanes[1]].Offset(limb*bucketLimbBytes), rows[index], rows[index])
		}
		lowLanes, highLanes := unpackLanes(rows[0], rows[1]), unpackLanes(rows[2], rows[3])
		for coordinate := range coordinateCount {
			// 0x88 selects the even 128-bit blocks of both sources, and 0xdd the odd ones.
			result := asm.ZMM()
			asm.VSHUFI64X2([]operand.U8{0x88, 0xdd}[coordinate/2], highLanes[coordinate%2], lowLanes[coordinate%2], result)
			asm.VMOVDQU64(result, getElement(point, coordinate).getLimbAddress(limb))
		}
	}
}

// scatterBuckets is the inverse of gatherBuckets.
func scatterBuckets(buckets bucketAddresses, point operand.Mem) {
	permutations := [2]operand.Mem{
		defineTable("lowBucketLanes", 0, 1, 8, 9, 2, 3, 10, 11),
		defineTable("highBucketLanes", 4, 5, 12, 13, 6, 7, 14, 15),
	}
	for limb := range limbCount {
		var coordinates [coordinateCount]reg.VecVirtual
		for index := range coordinates {
			coordinates[index] = loadLimb(getElement(point, index).getLimbAddress(limb)).register
		}
		firstPair, secondPair := unpackLanes(coordinates[0], coordinates[1]), unpackLanes(coordinates[2], coordinates[3])
		for index, lanes := range lanePairs {
			row := asm.ZMM()
			asm.VMOVDQU64(permutations[index/2], row)
			asm.VPERMI2Q(secondPair[index%2], firstPair[index%2], row)
			asm.VMOVDQU64(row.AsY(), buckets[lanes[0]].Offset(limb*bucketLimbBytes))
			asm.VEXTRACTI64X4(operand.U8(1), row, buckets[lanes[1]].Offset(limb*bucketLimbBytes))
		}
	}
}

// locateBuckets returns each lane's bucket for the digits of the halfScalar at scalar,
// and the lanes whose digit is negative.
func locateBuckets(rows, scalar operand.Mem) (buckets bucketAddresses, negativeLanes reg.Register) {
	// The window struct holds the BEXTR control, the sign bit and the table of row offsets.
	window, control := loadPointer("window"), asm.GP32()
	words, signBit, negativeLanes := asm.XMM(), asm.XMM(), asm.K()
	asm.VMOVDQU(scalar, words)
	asm.VPBROADCASTW(window.Offset(4), signBit)
	asm.VPTESTNMW(signBit, words, negativeLanes)
	asm.MOVL(window, control)
	for lane := range buckets {
		offset := asm.GP64()
		asm.MOVWQZX(scalar.Offset(2*lane), offset)
		asm.BEXTRL(control, offset.As32(), offset.As32())
		asm.MOVLQZX(window.Offset(8).Idx(offset, 4), offset)
		buckets[lane] = rows.Offset(lane*bucketBytes).Idx(offset, 1)
	}
	return buckets, negativeLanes
}

// prefetchNextBatch prefetches the 16th part, selected by lane, of the affineBatch after the one at
// address. A point has one limb in each of 20 cache lines, a pattern that the hardware does not
// predict. A prefetch beyond the array cannot fault.
func prefetchNextBatch(address, lane reg.Register) {
	const partBytes, cacheLineBytes = affineBatchBytes / 16, 64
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
	asm.ADDQ(loadParameter("points"), address)
	asm.MOVQ(index, lane)
	asm.ANDQ(operand.U8(15), lane)
	prefetchNextBatch(address, lane)
	asm.LEAQ(operand.Mem{Base: address, Index: lane, Scale: 8}, address)
	return operand.Mem{Base: address}
}

func generateBucketKernels() {
	beginFunction("loadBucketRow", "func(out, row *uint64)")
	row := loadPointer("row")
	var rowBuckets bucketAddresses
	for lane := range rowBuckets {
		rowBuckets[lane] = row.Offset(lane * bucketBytes)
	}
	gatherBuckets(loadPointer("out"), rowBuckets)
	endFunction()

	beginFunction("accumulateTerms", "func(rows, window, points, scalars *uint64, first, end int)")
	scratch := allocateAligned(curveScratchBytes + pointBytes)
	c, point := newCurve(scratch), scratch.Offset(curveScratchBytes)
	rows, index := loadPointer("rows"), loadParameter("first")
	asm.Label("loop")
	scalar := asm.GP64()
	asm.IMUL3Q(operand.U8(halfScalarBytes), index, scalar)
	asm.ADDQ(loadParameter("scalars"), scalar)
	buckets, negativeLanes := locateBuckets(rows, operand.Mem{Base: scalar})
	gatherBuckets(point, buckets)
	term := locateTerm(index)
	// selectField broadcasts one field of the affine point, and another in the negative lanes.
	selectField := func(positive, negative int) func() element {
		return func() element {
			return mapLimbs(func(limb int) vector {
				result := vector{asm.ZMM(), maxFactor}
				asm.VPBROADCASTQ(getBatchHalf(term.Offset(positive*fieldBatchBytes), 0).getLimbAddress(limb), result.register)
				asm.VPBROADCASTQ(getBatchHalf(term.Offset(negative*fieldBatchBytes), 0).getLimbAddress(limb), negativeLanes, result.register)
				return result
			})
		}
	}
	sum := getPoint(point)
	c.addOperand(sum, selectField(0, 1), selectField(1, 0), selectField(2, 3), func() element { return loadElement(sum.z) })
	scatterBuckets(buckets, point)
	asm.INCQ(index)
	asm.CMPQ(index, loadParameter("end"))
	asm.JLT(operand.LabelRef("loop"))
	endFunction()
}
