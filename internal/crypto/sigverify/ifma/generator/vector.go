package main

import (
	"fmt"
	"math/bits"

	"github.com/mmcloughlin/avo/ir"
	"github.com/mmcloughlin/avo/operand"
	"github.com/mmcloughlin/avo/reg"
)

// maxFactor is the largest value that an IFMA instruction reads in full, and the
// largest limb that may be stored.
const maxFactor = 1<<52 - 1

// vector is a register of eight 64-bit lanes with an upper bound on every lane.
// All limb arithmetic goes through the functions of this file, which update the
// bound and panic if a lane could overflow, underflow or be truncated. So the
// generator proves the limb bounds each time that it runs.
type vector struct {
	register reg.VecVirtual
	bound    uint64
}

func requireBound(v vector, limit uint64) {
	if v.bound > limit {
		panic(fmt.Sprintf("limb bound %#x exceeds %#x", v.bound, limit))
	}
}

func addBounds(a, b uint64) uint64 {
	sum, carry := bits.Add64(a, b, 0)
	if carry != 0 {
		panic(fmt.Sprintf("sum of limb bounds %#x and %#x overflows", a, b))
	}
	return sum
}

func makeZero() vector {
	zero := vector{asm.ZMM(), 0}
	// avo's own VPXORQ counts as a read, which would keep the register live from the function's entry.
	operands := []operand.Op{zero.register, zero.register, zero.register}
	asm.Instruction(&ir.Instruction{Opcode: "VPXORQ", Operands: operands, Outputs: operands[:1], ISA: []string{"AVX512F"}})
	return zero
}

func broadcastConstant(value uint64) vector {
	constant := vector{asm.ZMM(), value}
	asm.VPBROADCASTQ(defineConstant(value), constant.register)
	return constant
}

func loadLimb(address operand.Mem) vector {
	limb := vector{asm.ZMM(), maxFactor}
	asm.VMOVDQU64(address, limb.register)
	return limb
}

func storeLimb(address operand.Mem, limb vector) {
	requireBound(limb, maxFactor)
	asm.VMOVDQU64(limb.register, address)
}

func addVectors(a, b vector) vector {
	sum := vector{asm.ZMM(), addBounds(a.bound, b.bound)}
	asm.VPADDQ(a.register, b.register, sum.register)
	return sum
}

// subtractBiased returns a + bias - b.
func subtractBiased(a, b vector, bias uint64) vector {
	requireBound(b, bias)
	difference := vector{asm.ZMM(), addBounds(a.bound, bias)}
	asm.VPADDQ_BCST(defineConstant(bias), a.register, difference.register)
	asm.VPSUBQ(b.register, difference.register, difference.register)
	return difference
}

func shiftRight(v vector, count uint8) vector {
	shifted := vector{asm.ZMM(), v.bound >> count}
	asm.VPSRLQ(operand.U8(count), v.register, shifted.register)
	return shifted
}

func maskVector(v, mask vector) vector {
	masked := vector{asm.ZMM(), min(v.bound, mask.bound)}
	asm.VPANDQ(v.register, mask.register, masked.register)
	return masked
}

// multiplyWide returns the 64-bit product of a and b.
func multiplyWide(a, b vector) vector {
	high, low := bits.Mul64(a.bound, b.bound)
	if high != 0 {
		panic(fmt.Sprintf("product of limb bounds %#x and %#x overflows", a.bound, b.bound))
	}
	product := vector{asm.ZMM(), low}
	asm.VPMULLQ(a.register, b.register, product.register)
	return product
}

// getProductBounds returns bounds on the low and the high 52 bits of a*b.
func getProductBounds(a, b vector) (lowBound, highBound uint64) {
	requireBound(a, maxFactor)
	requireBound(b, maxFactor)
	high, low := bits.Mul64(a.bound, b.bound)
	highBound = high<<12 | low>>52
	if highBound != 0 {
		return maxFactor, highBound
	}
	return low, 0
}

// accumulateLow adds the low 52 bits of a*b to v in place.
func (v *vector) accumulateLow(a, b vector) {
	lowBound, _ := getProductBounds(a, b)
	v.bound = addBounds(v.bound, lowBound)
	asm.VPMADD52LUQ(a.register, b.register, v.register)
}

// accumulateHigh adds the high 52 bits of a*b to v in place.
func (v *vector) accumulateHigh(a, b vector) {
	_, highBound := getProductBounds(a, b)
	v.bound = addBounds(v.bound, highBound)
	asm.VPMADD52HUQ(a.register, b.register, v.register)
}

// accumulateExact adds a*b, which must fit in 52 bits, to v in place.
func (v *vector) accumulateExact(a, b vector) {
	if _, highBound := getProductBounds(a, b); highBound != 0 {
		panic(fmt.Sprintf("product of limb bounds %#x and %#x exceeds 52 bits", a.bound, b.bound))
	}
	v.accumulateLow(a, b)
}
