package main

import (
	"math/big"

	"github.com/mmcloughlin/avo/operand"
	"github.com/mmcloughlin/avo/reg"
)

// Truth tables for VPTERNLOGQ. Its destination is the first of the three inputs.
const (
	ternaryXor      operand.U8 = 0x96
	ternaryChoose   operand.U8 = 0xca
	ternaryMajority operand.U8 = 0xe8
)

// computeRootFractions returns the first 64 fractional bits of the degree-th roots
// of the first count primes, which is how FIPS 180-4 defines the SHA-512 constants.
func computeRootFractions(degree uint, count int) (fractions []uint64) {
	for prime := int64(2); len(fractions) < count; prime++ {
		if !big.NewInt(prime).ProbablyPrime(0) {
			continue
		}
		target, root := new(big.Int).Lsh(big.NewInt(prime), 64*degree), new(big.Int)
		for bit := 70; bit >= 0; bit-- {
			if new(big.Int).Exp(root.SetBit(root, bit, 1), big.NewInt(int64(degree)), nil).Cmp(target) > 0 {
				root.SetBit(root, bit, 0)
			}
		}
		fractions = append(fractions, root.And(root, new(big.Int).SetUint64(1<<64-1)).Uint64())
	}
	return fractions
}

// addSigma adds to sum the XOR of two rotations of x and of a third rotation or shift.
func addSigma(sum, x reg.VecVirtual, first, second, third operand.U8, emitThird func(...operand.Op)) {
	a, b, c := asm.ZMM(), asm.ZMM(), asm.ZMM()
	asm.VPRORQ(first, x, a)
	asm.VPRORQ(second, x, b)
	emitThird(third, x, c)
	asm.VPTERNLOGQ(ternaryXor, c, b, a)
	asm.VPADDQ(a, sum, sum)
}

func addTernary(sum reg.VecVirtual, table operand.U8, x, y, z reg.VecVirtual) {
	result := asm.ZMM()
	asm.VMOVDQA64(x, result)
	asm.VPTERNLOGQ(table, z, y, result)
	asm.VPADDQ(result, sum, sum)
}

func generateHashKernel() {
	initialState := defineTable("sha512InitialState", computeRootFractions(2, 8)...)
	roundConstants := defineTable("sha512RoundConstants", computeRootFractions(3, 80)...)
	beginFunction("hashBlocks", "func(digests, blocks *uint64)")
	blocks := loadPointer("blocks")
	var state [8]reg.VecVirtual
	var words [16]reg.VecVirtual
	for index := range state {
		state[index] = asm.ZMM()
		asm.VPBROADCASTQ(initialState.Offset(8*index), state[index])
	}
	for index := range words {
		words[index] = asm.ZMM()
		asm.VMOVDQU64(blocks.Offset(index*vectorBytes), words[index])
	}
	constants, counter := asm.GP64(), asm.GP64()
	asm.LEAQ(roundConstants, constants)
	asm.MOVQ(operand.U32(80/len(words)), counter)
	repeatBlock(counter, func() {
		for round, word := range words {
			// Renaming replaces the rotation of the state; 16 rounds restore the original names.
			getState := func(index int) reg.VecVirtual { return state[(index+16-round)%8] }
			a, d, e, h := getState(0), getState(3), getState(4), getState(7)
			asm.VPADDQ_BCST(operand.Mem{Base: constants, Disp: 8 * round}, h, h)
			asm.VPADDQ(word, h, h)
			addTernary(h, ternaryChoose, e, getState(5), getState(6))
			addSigma(h, e, 14, 18, 41, asm.VPRORQ)
			asm.VPADDQ(h, d, d)
			addTernary(h, ternaryMajority, a, getState(1), getState(2))
			addSigma(h, a, 28, 34, 39, asm.VPRORQ)
			asm.VPADDQ(words[(round+9)%16], word, word)
			addSigma(word, words[(round+1)%16], 1, 8, 7, asm.VPSRLQ)
			addSigma(word, words[(round+14)%16], 19, 61, 6, asm.VPSRLQ)
		}
		asm.ADDQ(operand.U32(8*len(words)), constants)
	})
	digests := loadPointer("digests")
	for index, word := range state {
		asm.VPADDQ_BCST(initialState.Offset(8*index), word, word)
		asm.VMOVDQU64(word, digests.Offset(index*vectorBytes))
	}
	endFunction()
}
