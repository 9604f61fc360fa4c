package main

import (
	"fmt"
	"math/bits"

	"github.com/mmcloughlin/avo/operand"
	"github.com/mmcloughlin/avo/reg"
)

// maxStoredLimb is the largest limb in memory.
const maxStoredLimb = 1<<limbBits + 1<<18 - 1

// vectorInstructions emits the operations on 64-bit lanes whose opcodes differ between targets.
type vectorInstructions interface {
	getLaneCount() int
	newRegister() reg.VecVirtual
	emitMove(source, destination operand.Op)
	emitAnd(a, b, destination operand.Op)
	// loadConstant returns a register with value in every lane. It must not be overwritten.
	loadConstant(value uint64) reg.VecVirtual
	addConstant(v vector, value uint64) vector
}

// vector is a register of 64-bit lanes with an upper bound on every lane. All limb
// arithmetic goes through functions that update the bound and panic if a lane could overflow,
// underflow or be truncated. So the generator proves the limb bounds each time that it runs.
type vector struct {
	register reg.VecVirtual
	bound    uint64
	// offset is yet to be added: a lane's value is its register plus offset, modulo 2^64.
	offset uint64
	// float replaces bound and offset if the lanes hold float64 values.
	float *floatRange
}

// materializeOffset returns v with an offset of zero.
func materializeOffset(v vector) vector {
	if v.offset == 0 {
		return v
	}
	result := vector{register: target.newRegister(), bound: v.bound}
	asm.VPADDQ(target.loadConstant(v.offset), v.register, result.register)
	return result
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

func makeConstant(value uint64) vector {
	return vector{register: target.loadConstant(value), bound: value}
}

func loadRegister(address operand.Mem) reg.VecVirtual {
	register := target.newRegister()
	target.emitMove(address, register)
	return register
}

func loadLimb(address operand.Mem) vector {
	return vector{register: loadRegister(address), bound: maxStoredLimb}
}

func storeLimb(address operand.Mem, limb vector) {
	requireBound(limb, maxStoredLimb)
	target.emitMove(materializeOffset(limb).register, address)
}

func addVectors(a, b vector) vector {
	sum := vector{register: target.newRegister(), bound: addBounds(a.bound, b.bound), offset: a.offset + b.offset}
	asm.VPADDQ(a.register, b.register, sum.register)
	return sum
}

// subtractBiased returns a + bias - b.
func subtractBiased(a, b vector, bias uint64) vector {
	requireBound(b, bias)
	a = target.addConstant(a, bias)
	difference := vector{register: target.newRegister(), bound: a.bound, offset: a.offset - b.offset}
	asm.VPSUBQ(b.register, a.register, difference.register)
	return difference
}

func shiftRight(v vector, count int) vector {
	shifted := vector{register: target.newRegister(), bound: v.bound >> count}
	asm.VPSRLQ(operand.U8(count), materializeOffset(v).register, shifted.register)
	return shifted
}

func shiftLeft(v vector, count int) vector {
	shifted := vector{register: target.newRegister(), bound: multiplyBounds(v.bound, 1<<count), offset: v.offset << count}
	asm.VPSLLQ(operand.U8(count), v.register, shifted.register)
	return shifted
}

func maskVector(v, mask vector) vector {
	masked := vector{register: target.newRegister(), bound: min(v.bound, mask.bound)}
	target.emitAnd(materializeOffset(v).register, mask.register, masked.register)
	return masked
}
