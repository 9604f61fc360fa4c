package main

import (
	"fmt"
	"math/bits"

	"github.com/mmcloughlin/avo/ir"
	"github.com/mmcloughlin/avo/operand"
)

// maxFactor is the largest value that an IFMA instruction reads in full.
const maxFactor = 1<<52 - 1

// ifmaField multiplies in the five stored limbs. It holds two constants in registers.
type ifmaField struct{ mask, nineteen vector }

func (ifma) newField() field { return ifmaField{makeConstant(limbMask), makeConstant(19)} }

func (ifmaField) convertStored(stored factor) factor { return stored }

func (f ifmaField) carryToStored(e element) element {
	return carryLimbs(e, f.mask, func(sum, addend vector) vector {
		sum.accumulateExact(addend, f.nineteen)
		return sum
	})
}

func (f ifmaField) carryToFactor(e element, scratch storedElement) factor {
	storeElement(scratch, f.carryToStored(e))
	return scratch.loadLimb
}

func (f ifmaField) storeOperand(destination storedElement, e element) {
	storeElement(destination, f.carryToStored(e))
}

func (ifmaField) convertOperand(stored factor) factor                 { return stored }
func (f ifmaField) storeSummand(destination storedElement, e element) { f.storeOperand(destination, e) }
func (ifmaField) loadSummand(source storedElement) element            { return loadElement(source) }

// columns holds a product before reduction: column k has weight 2^(51k). IFMA
// splits a limb product at bit 52, so its high part counts twice in the next column.
type columns [2 * limbCount]vector

// getColumn zeroes a column on first use, which keeps its live range short.
func (c *columns) getColumn(index int) *vector {
	if c[index].register == nil {
		c[index] = makeZero()
	}
	return &c[index]
}

func (c *columns) doubleColumns() {
	for index, column := range c {
		if column.register != nil {
			c[index] = addVectors(column, column)
		}
	}
}

// foldColumns applies 2^255 = 19. The result is not carried.
func (f ifmaField) foldColumns(c *columns) element {
	return mapLimbs(func(index int) vector { return addVectors(c[index], multiplyWide(c[index+limbCount], f.nineteen)) })
}

// multiplyFactors sums the high parts, doubles
// them and adds the low parts, so a column needs one register.
func (f ifmaField) multiplyFactors(left, right factor) element {
	var product columns
	a := mapLimbs(left)
	for j := range limbCount {
		b := right(j)
		for i := range limbCount {
			product.getColumn(i+j+1).accumulateHigh(a[i], b)
		}
	}
	product.doubleColumns()
	for j := range limbCount {
		b := right(j)
		for i := range limbCount {
			product.getColumn(i+j).accumulateLow(a[i], b)
		}
	}
	return f.foldColumns(&product)
}

// squareFactor computes
// 2*(2*(high cross terms) + low cross terms + high squares) + low squares.
func (f ifmaField) squareFactor(base factor) element {
	var product columns
	a := mapLimbs(base)
	for i := range limbCount {
		for j := i + 1; j < limbCount; j++ {
			product.getColumn(i+j+1).accumulateHigh(a[i], a[j])
		}
	}
	product.doubleColumns()
	for i := range limbCount {
		product.getColumn(2*i+1).accumulateHigh(a[i], a[i])
		for j := i + 1; j < limbCount; j++ {
			product.getColumn(i+j).accumulateLow(a[i], a[j])
		}
	}
	product.doubleColumns()
	for i := range limbCount {
		product.getColumn(2*i).accumulateLow(a[i], a[i])
	}
	return f.foldColumns(&product)
}

func generateIFMASquareKernel() {
	beginFunction("squareBatch", "func(out, a *uint64, count, lanes int)")
	f, out, a := target.newField(), loadPointer("out"), loadPointer("a")
	state := [2]element{loadElement(getBatchElement(a)), loadElement(getBatchElement(a.Offset(8 * laneCount)))}
	repeatBlock(loadParameter("count"), func() {
		for _, half := range state {
			for index, limb := range f.carryToStored(f.squareFactor(half.getLimb)) {
				requireBound(limb, half[index].bound)
				asm.VMOVDQA64(limb.register, half[index].register)
			}
		}
	})
	for index, half := range state {
		storeElement(getBatchElement(out.Offset(8*laneCount*index)), half)
	}
	endFunction()
}

func makeZero() vector {
	zero := vector{register: asm.ZMM(), bound: 0}
	// avo's own VPXORQ counts as a read, which would keep the register live from the function's entry.
	operands := []operand.Op{zero.register, zero.register, zero.register}
	asm.Instruction(&ir.Instruction{Opcode: "VPXORQ", Operands: operands, Outputs: operands[:1], ISA: []string{"AVX512F"}})
	return zero
}

// multiplyWide returns the 64-bit product of a and b.
func multiplyWide(a, b vector) vector {
	product := vector{register: asm.ZMM(), bound: multiplyBounds(a.bound, b.bound)}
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
