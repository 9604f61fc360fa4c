package main

import (
	"fmt"
	"math/bits"

	"github.com/mmcloughlin/avo/operand"
	"github.com/mmcloughlin/avo/reg"
)

// maxStoredLimb is the largest limb in memory, and the largest value that an IFMA instruction reads in full.
const maxStoredLimb = 1<<52 - 1

// vectorInstructions emits the operations on 64-bit lanes whose opcodes differ between targets.
type vectorInstructions interface {
	getLaneCount() int
	newRegister() reg.VecVirtual
	emitMove(source, destination operand.Op)
	emitAnd(a, b, destination operand.Op)
	// loadConstant returns a register with value in every lane. It must not be overwritten.
	loadConstant(value uint64) reg.VecVirtual
	emitAddConstant(value uint64, source, destination reg.VecVirtual)
}

// vector is a register of 64-bit lanes with an upper bound on every lane. All limb
// arithmetic goes through functions that update the bound and panic if a lane could overflow,
// underflow or be truncated. So the generator proves the limb bounds each time that it runs.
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

func multiplyBounds(a, b uint64) uint64 {
	high, low := bits.Mul64(a, b)
	if high != 0 {
		panic(fmt.Sprintf("product of limb bounds %#x and %#x overflows", a, b))
	}
	return low
}

func makeConstant(value uint64) vector { return vector{target.loadConstant(value), value} }

func loadRegister(address operand.Mem) reg.VecVirtual {
	register := target.newRegister()
	target.emitMove(address, register)
	return register
}

func loadLimb(address operand.Mem) vector { return vector{loadRegister(address), maxStoredLimb} }

func storeLimb(address operand.Mem, limb vector) {
	requireBound(limb, maxStoredLimb)
	target.emitMove(limb.register, address)
}

func addVectors(a, b vector) vector {
	sum := vector{target.newRegister(), addBounds(a.bound, b.bound)}
	asm.VPADDQ(a.register, b.register, sum.register)
	return sum
}

// subtractBiased returns a + bias - b.
func subtractBiased(a, b vector, bias uint64) vector {
	requireBound(b, bias)
	difference := vector{target.newRegister(), addBounds(a.bound, bias)}
	target.emitAddConstant(bias, a.register, difference.register)
	asm.VPSUBQ(b.register, difference.register, difference.register)
	return difference
}

func shiftRight(v vector, count int) vector {
	shifted := vector{target.newRegister(), v.bound >> count}
	asm.VPSRLQ(operand.U8(count), v.register, shifted.register)
	return shifted
}

func shiftLeft(v vector, count int) vector {
	shifted := vector{target.newRegister(), multiplyBounds(v.bound, 1<<count)}
	asm.VPSLLQ(operand.U8(count), v.register, shifted.register)
	return shifted
}

func maskVector(v, mask vector) vector {
	masked := vector{target.newRegister(), min(v.bound, mask.bound)}
	target.emitAnd(v.register, mask.register, masked.register)
	return masked
}
