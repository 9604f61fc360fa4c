package main

import (
	"github.com/mmcloughlin/avo/operand"
	"github.com/mmcloughlin/avo/reg"
)

// generateLinearKernels emits the field kernels without a multiplication. They are a small part of
// a decompression, so both verifiers use the AVX2 versions.
func generateLinearKernels() {
	generateBinaryKernel("addBatch", func(f field, a, b storedElement) element {
		return f.carryToStored(addElements(loadElement(a), loadElement(b)))
	})
	generateBinaryKernel("subtractBatch", func(f field, a, b storedElement) element {
		return f.carryToStored(subtractElements(loadElement(a), loadElement(b)))
	})
	generateSelectKernel()
	generateClassifyKernel()
	generatePrefetchKernel()
}

func generatePrefetchKernel() {
	beginFunction("prefetchLine", "func(address *uint64)")
	asm.PREFETCHT1(loadPointer("address"))
	asm.RET()

	beginFunction("prefetchField", "func(field *uint64)")
	field := loadPointer("field")
	for offset := 0; offset < fieldBatchBytes; offset += cacheLineBytes {
		asm.PREFETCHT0(field.Offset(offset))
	}
	asm.RET()
}

// canonicalizeElement returns the representative in [0, p). After the carry the
// value v is below 2p, so it is v - q*p with q = (v + 19) >> 255.
func canonicalizeElement(f field, e element) element {
	e = f.carryToStored(e)
	quotient := makeConstant(19)
	for _, limb := range e {
		quotient = shiftRight(addVectors(limb, quotient), limbBits)
	}
	requireBound(quotient, 1)
	e[0] = addTimes19(e[0], quotient)
	for index := 1; index < limbCount; index++ {
		e[index] = addVectors(e[index], shiftRight(e[index-1], limbBits))
	}
	return mapLimbs(func(index int) vector { return maskVector(e[index], makeConstant(limbMask)) })
}

func generateSelectKernel() {
	beginFunction("selectBatch", "func(out, a *uint64, lanes uint16)")
	out, a, lanes := loadPointer("out"), loadPointer("a"), asm.YMM()
	asm.VPBROADCASTW(getParameterAddress("lanes"), lanes)
	// A shift by 63 - i moves the bit of lane i to the sign bit.
	var shiftCounts []uint64
	for lane := range uint64(batchWidth) {
		shiftCounts = append(shiftCounts, 63-lane)
	}
	for offset := 0; offset < 8*batchWidth; offset += avx2VectorBytes {
		signs := asm.YMM()
		asm.VPSLLVQ(defineTable("laneShiftCounts", shiftCounts...).Offset(offset), lanes, signs)
		destination, source := getBatchElement(out.Offset(offset)), getBatchElement(a.Offset(offset))
		storeElement(destination, mapLimbs(func(index int) vector {
			return blendVectors(destination.loadLimb(index), source.loadLimb(index), signs)
		}))
	}
	endFunction()
}

func generateClassifyKernel() {
	beginFunction("classifyBatch", "func(a *uint64) (zeroLanes, oddLanes uint16)")
	a, results := loadPointer("a"), [2]reg.GPVirtual{asm.GP64(), asm.GP64()}
	for _, result := range results {
		asm.MOVQ(operand.U32(0), result)
	}
	repeatForVectors(loadInteger(batchWidth), []operand.Mem{a}, func() {
		e := canonicalizeElement(target.newField(), loadElement(getBatchElement(a)))
		sum, signs := e[0], [2]reg.VecVirtual{asm.YMM(), asm.YMM()}
		for _, limb := range e[1:] {
			sum = addVectors(sum, limb)
		}
		asm.VPCMPEQQ(target.loadConstant(0), sum.register, signs[0])
		asm.VPSLLQ(operand.U8(63), e[0].register, signs[1])
		for index, result := range results {
			laneBits := asm.GP32()
			asm.VMOVMSKPD(signs[index], laneBits)
			asm.ORW(laneBits.As16(), result.As16())
			asm.RORW(operand.U8(target.getLaneCount()), result.As16())
		}
	})
	for index, result := range results {
		asm.Store(result.As16(), asm.ReturnIndex(index))
	}
	endFunction()
}
