package main

import (
	"fmt"

	"github.com/mmcloughlin/avo/operand"
	"github.com/mmcloughlin/avo/reg"
)

// ifma is AVX-512 with eight lanes. Its 32 registers suffice without spills, so avo allocates them.
type ifma struct{}

func (ifma) finishFunction()                         {}
func (ifma) getLaneCount() int                       { return 8 }
func (ifma) newRegister() reg.VecVirtual             { return asm.ZMM() }
func (ifma) emitMove(source, destination operand.Op) { asm.VMOVDQU64(source, destination) }
func (ifma) emitAnd(a, b, destination operand.Op)    { asm.VPANDQ(a, b, destination) }

func defineConstant(value uint64) operand.Mem {
	return defineTable(fmt.Sprintf("constant%x", value), value)
}

func (ifma) loadConstant(value uint64) reg.VecVirtual { return broadcastWord(defineConstant(value)) }

func (ifma) addConstant(v vector, value uint64) vector {
	sum := vector{register: asm.ZMM(), bound: addBounds(v.bound, value)}
	asm.VPADDQ_BCST(defineConstant(value), v.register, sum.register)
	return sum
}

// lanePairs lists the two buckets whose limbs share a register before the transposition.
var lanePairs = [4][2]int{{0, 2}, {1, 3}, {4, 6}, {5, 7}}

func (ifma) gatherLimbs(limbs []operand.Mem) (coordinates [coordinateCount]reg.VecVirtual) {
	var rows [4]reg.VecVirtual
	for index, lanes := range lanePairs {
		rows[index] = asm.ZMM()
		asm.VBROADCASTI64X4(limbs[lanes[0]], rows[index])
		asm.VINSERTI64X4(operand.U8(1), limbs[lanes[1]], rows[index], rows[index])
	}
	lowLanes, highLanes := unpackLanes(rows[0], rows[1]), unpackLanes(rows[2], rows[3])
	for index := range coordinates {
		// 0x88 selects the even 128-bit blocks of both sources, and 0xdd the odd ones.
		coordinates[index] = asm.ZMM()
		asm.VSHUFI64X2([]operand.U8{0x88, 0xdd}[index/2], highLanes[index%2], lowLanes[index%2], coordinates[index])
	}
	return coordinates
}

func (ifma) scatterLimbs(limbs []operand.Mem, coordinates [coordinateCount]reg.VecVirtual) {
	permutations := [2]operand.Mem{
		defineTable("lowBucketLanes", 0, 1, 8, 9, 2, 3, 10, 11),
		defineTable("highBucketLanes", 4, 5, 12, 13, 6, 7, 14, 15),
	}
	firstPair, secondPair := unpackLanes(coordinates[0], coordinates[1]), unpackLanes(coordinates[2], coordinates[3])
	for index, lanes := range lanePairs {
		row := loadRegister(permutations[index/2])
		asm.VPERMI2Q(secondPair[index%2], firstPair[index%2], row)
		asm.VMOVDQU64(row.AsY(), limbs[lanes[0]])
		asm.VEXTRACTI64X4(operand.U8(1), row, limbs[lanes[1]])
	}
}

func (ifma) findNegativeLanes(scalar, signBit operand.Mem) reg.Register {
	words, signBits, negativeLanes := asm.XMM(), asm.XMM(), asm.K()
	asm.VMOVDQU(scalar, words)
	asm.VPBROADCASTW(signBit, signBits)
	asm.VPTESTNMW(signBits, words, negativeLanes)
	return negativeLanes
}

func (ifma) broadcastSigned(positive, negative operand.Mem, negativeLanes reg.Register) vector {
	result := vector{register: broadcastWord(positive), bound: maxStoredLimb}
	asm.VPBROADCASTQ(negative, negativeLanes, result.register)
	return result
}

// Truth tables for VPTERNLOGQ. Its destination is the first of the three inputs.
const (
	ternaryXor      operand.U8 = 0x96
	ternaryChoose   operand.U8 = 0xca
	ternaryMajority operand.U8 = 0xe8
)

func (ifma) computeSigma(x reg.VecVirtual, function sigma) reg.VecVirtual {
	var terms [3]reg.VecVirtual
	for index, count := range function.counts {
		if terms[index] = asm.ZMM(); index == 2 && function.hasShift {
			asm.VPSRLQ(operand.U8(count), x, terms[index])
		} else {
			asm.VPRORQ(operand.U8(count), x, terms[index])
		}
	}
	asm.VPTERNLOGQ(ternaryXor, terms[2], terms[1], terms[0])
	return terms[0]
}

func computeTernary(table operand.U8, x, y, z reg.VecVirtual) reg.VecVirtual {
	result := asm.ZMM()
	asm.VMOVDQA64(x, result)
	asm.VPTERNLOGQ(table, z, y, result)
	return result
}

func (ifma) computeChoice(x, y, z reg.VecVirtual) reg.VecVirtual {
	return computeTernary(ternaryChoose, x, y, z)
}

func (ifma) computeMajority(x, y, z reg.VecVirtual) reg.VecVirtual {
	return computeTernary(ternaryMajority, x, y, z)
}
