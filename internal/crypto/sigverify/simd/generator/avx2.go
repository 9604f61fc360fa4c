package main

import (
	"fmt"

	"github.com/mmcloughlin/avo/operand"
	"github.com/mmcloughlin/avo/reg"
)

const avx2VectorBytes = 32

// avx2 has four lanes and 16 registers, which allocateRegisters assigns.
type avx2 struct{}

func (avx2) finishFunction()                         { allocateRegisters() }
func (avx2) getLaneCount() int                       { return 4 }
func (avx2) newRegister() reg.VecVirtual             { return asm.YMM() }
func (avx2) emitMove(source, destination operand.Op) { asm.VMOVDQU(source, destination) }
func (avx2) emitAnd(a, b, destination operand.Op)    { asm.VPAND(a, b, destination) }

var constantRegisters = map[uint64]reg.VecVirtual{}

func (avx2) loadConstant(value uint64) reg.VecVirtual {
	if _, found := constantRegisters[value]; !found {
		constantRegisters[value] = declareReadOnly(defineTable(fmt.Sprintf("constant%x", value), value, value, value, value))
	}
	return constantRegisters[value]
}

// addConstant emits nothing, so consecutive constants cost one addition.
func (avx2) addConstant(v vector, value uint64) vector {
	return vector{register: v.register, bound: addBounds(v.bound, value), offset: v.offset + value}
}

func (avx2) gatherLimbs(limbs []operand.Mem) (coordinates [coordinateCount]reg.VecVirtual) {
	for pair := range 2 {
		rows := [2]reg.VecVirtual{asm.YMM(), asm.YMM()}
		for lane, row := range rows {
			asm.VBROADCASTI128(limbs[lane].Offset(16*pair), row)
			asm.VINSERTI128(operand.U8(1), limbs[lane+2].Offset(16*pair), row, row)
		}
		unpacked := unpackLanes(rows[0], rows[1])
		copy(coordinates[2*pair:], unpacked[:])
	}
	return coordinates
}

func (avx2) scatterLimbs(limbs []operand.Mem, coordinates [coordinateCount]reg.VecVirtual) {
	firstPair, secondPair := unpackLanes(coordinates[0], coordinates[1]), unpackLanes(coordinates[2], coordinates[3])
	for lane, limb := range limbs {
		// 0x20 selects the low halves of both sources, and 0x31 the high ones.
		row := asm.YMM()
		asm.VPERM2I128([]operand.U8{0x20, 0x31}[lane/2], secondPair[lane%2], firstPair[lane%2], row)
		asm.VMOVDQU(row, limb)
	}
}

func (a avx2) findNegativeLanes(scalar, signBit operand.Mem) reg.Register {
	words, signBits := asm.YMM(), asm.YMM()
	asm.VPMOVZXWQ(scalar, words)
	asm.VPBROADCASTD(signBit, signBits)
	asm.VPAND(signBits, words, words)
	asm.VPCMPEQQ(a.loadConstant(0), words, words)
	return words
}

// blendVectors returns a, or b in the lanes where signs has the top bit set.
func blendVectors(a, b vector, signs reg.Register) vector {
	result := vector{register: asm.YMM(), bound: max(a.bound, b.bound)}
	asm.VBLENDVPD(signs, materializeOffset(b).register, materializeOffset(a).register, result.register)
	return result
}

func (avx2) broadcastSigned(positive, negative operand.Mem, negativeLanes reg.Register) vector {
	return blendVectors(vector{register: broadcastWord(positive), bound: maxStoredLimb}, vector{register: broadcastWord(negative), bound: maxStoredLimb}, negativeLanes)
}

func computeXor(a, b reg.VecVirtual) reg.VecVirtual {
	result := asm.YMM()
	asm.VPXOR(a, b, result)
	return result
}

func computeAnd(a, b reg.VecVirtual) reg.VecVirtual {
	result := asm.YMM()
	asm.VPAND(a, b, result)
	return result
}

func (avx2) computeSigma(x reg.VecVirtual, function sigma) (result reg.VecVirtual) {
	for index, count := range function.counts {
		term := asm.YMM()
		asm.VPSRLQ(operand.U8(count), x, term)
		if index < 2 || !function.hasShift {
			wrapped := asm.YMM()
			asm.VPSLLQ(operand.U8(64-count), x, wrapped)
			term = computeXor(term, wrapped)
		}
		if index > 0 {
			term = computeXor(term, result)
		}
		result = term
	}
	return result
}

func (avx2) computeChoice(x, y, z reg.VecVirtual) reg.VecVirtual {
	return computeXor(computeAnd(computeXor(y, z), x), z)
}

func (avx2) computeMajority(x, y, z reg.VecVirtual) reg.VecVirtual {
	return computeXor(computeAnd(computeXor(y, z), x), computeAnd(y, z))
}
