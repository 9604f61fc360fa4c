package main

import (
	"github.com/mmcloughlin/avo/operand"
	"github.com/mmcloughlin/avo/reg"
)

const (
	limbCount    = 5
	limbBits     = 51
	limbMask     = 1<<limbBits - 1
	elementBytes = limbCount * vectorBytes
)

// element holds eight field elements in registers, one per lane.
type element [limbCount]vector

// storedElement is an element in memory whose limbs are stride bytes apart.
type storedElement struct {
	base   operand.Mem
	stride int
}

// getElement returns the element at index of a dense array.
func getElement(base operand.Mem, index int) storedElement {
	return storedElement{base.Offset(index * elementBytes), vectorBytes}
}

// getBatchHalf returns lanes 0 to 7 or lanes 8 to 15 of a fieldBatch.
func getBatchHalf(base operand.Mem, half int) storedElement {
	return storedElement{base.Offset(half * vectorBytes), 2 * vectorBytes}
}

func (s storedElement) getLimbAddress(index int) operand.Mem { return s.base.Offset(index * s.stride) }

func mapLimbs(compute func(index int) vector) (result element) {
	for index := range result {
		result[index] = compute(index)
	}
	return result
}

func loadElement(source storedElement) element {
	return mapLimbs(func(index int) vector { return loadLimb(source.getLimbAddress(index)) })
}

func storeElement(destination storedElement, e element) {
	for index, limb := range e {
		storeLimb(destination.getLimbAddress(index), limb)
	}
}

// field emits arithmetic modulo p = 2^255 - 19. It holds two constants in registers.
type field struct{ mask, nineteen vector }

func newField() field { return field{broadcastConstant(limbMask), broadcastConstant(19)} }

func addElements(a, b element) element {
	return mapLimbs(func(index int) vector { return addVectors(a[index], b[index]) })
}

func doubleElement(a element) element { return addElements(a, a) }

// subtractElements returns a + 2^shift * p - b, with the smallest shift for which no limb is negative.
func subtractElements(a, b element) element {
	modulus := [limbCount]uint64{limbMask - 18, limbMask, limbMask, limbMask, limbMask}
	for index := range modulus {
		for modulus[index] < b[index].bound {
			for other, limb := range modulus {
				modulus[other] = addBounds(limb, limb)
			}
		}
	}
	return mapLimbs(func(index int) vector { return subtractBiased(a[index], b[index], modulus[index]) })
}

// carryLimbs moves the bits above 51 of every limb to the next one, all at once.
func (f field) carryLimbs(e element) element {
	return mapLimbs(func(index int) vector {
		limb, carry := maskVector(e[index], f.mask), shiftRight(e[(index+limbCount-1)%limbCount], limbBits)
		if index > 0 {
			return addVectors(limb, carry)
		}
		limb.accumulateExact(carry, f.nineteen)
		return limb
	})
}

func (f field) storeCarried(destination storedElement, e element) {
	storeElement(destination, f.carryLimbs(e))
}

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
func (f field) foldColumns(c *columns) element {
	return mapLimbs(func(index int) vector { return addVectors(c[index], multiplyWide(c[index+limbCount], f.nineteen)) })
}

// multiplyElements returns a*b, not carried. It sums the high parts, doubles
// them and adds the low parts, so a column needs one register.
func (f field) multiplyElements(a element, b storedElement) element {
	var product columns
	for j := range limbCount {
		factor := loadLimb(b.getLimbAddress(j))
		for i := range limbCount {
			product.getColumn(i+j+1).accumulateHigh(a[i], factor)
		}
	}
	product.doubleColumns()
	for j := range limbCount {
		factor := loadLimb(b.getLimbAddress(j))
		for i := range limbCount {
			product.getColumn(i+j).accumulateLow(a[i], factor)
		}
	}
	return f.foldColumns(&product)
}

func (f field) multiplyStored(a, b storedElement) element {
	return f.multiplyElements(loadElement(a), b)
}

// squareElement returns a*a, not carried, as
// 2*(2*(high cross terms) + low cross terms + high squares) + low squares.
func (f field) squareElement(a element) element {
	var product columns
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

// canonicalizeElement returns the representative in [0, p). After carryLimbs the
// value v is below 2p, so it is v - q*p with q = (v + 19) >> 255.
func (f field) canonicalizeElement(e element) element {
	e = f.carryLimbs(e)
	quotient := f.nineteen
	for _, limb := range e {
		quotient = shiftRight(addVectors(limb, quotient), limbBits)
	}
	requireBound(quotient, 1)
	e[0].accumulateExact(quotient, f.nineteen)
	for index := 1; index < limbCount; index++ {
		e[index] = addVectors(e[index], shiftRight(e[index-1], limbBits))
	}
	return mapLimbs(func(index int) vector { return maskVector(e[index], f.mask) })
}

func generateFieldKernels() {
	generateBinaryKernel("multiplyBatch", field.multiplyStored)
	generateBinaryKernel("addBatch", func(_ field, a, b storedElement) element {
		return addElements(loadElement(a), loadElement(b))
	})
	generateBinaryKernel("subtractBatch", func(_ field, a, b storedElement) element {
		return subtractElements(loadElement(a), loadElement(b))
	})
	generateSquareKernel()
	generateSelectKernel()
	generateClassifyKernel()
}

func generateBinaryKernel(name string, compute func(f field, a, b storedElement) element) {
	beginFunction(name, "func(out, a, b *uint64)")
	f, out, a, b := newField(), loadPointer("out"), loadPointer("a"), loadPointer("b")
	for half := range 2 {
		f.storeCarried(getBatchHalf(out, half), compute(f, getBatchHalf(a, half), getBatchHalf(b, half)))
	}
	endFunction()
}

func generateSquareKernel() {
	beginFunction("squareBatch", "func(out, a *uint64, count int)")
	f, out, a := newField(), loadPointer("out"), loadPointer("a")
	state := [2]element{loadElement(getBatchHalf(a, 0)), loadElement(getBatchHalf(a, 1))}
	repeatBlock(loadParameter("count"), func() {
		for half := range state {
			for index, limb := range f.carryLimbs(f.squareElement(state[half])) {
				requireBound(limb, state[half][index].bound)
				asm.VMOVDQA64(limb.register, state[half][index].register)
			}
		}
	})
	for half, e := range state {
		storeElement(getBatchHalf(out, half), e)
	}
	endFunction()
}

func generateSelectKernel() {
	beginFunction("selectBatch", "func(out, a *uint64, lanes uint16)")
	out, a, lanes := loadPointer("out"), loadPointer("a"), asm.K()
	asm.KMOVW(asm.Load(asm.Param("lanes"), asm.GP32()), lanes)
	for half := range 2 {
		for index, limb := range loadElement(getBatchHalf(a, half)) {
			asm.VMOVDQU64(limb.register, lanes, getBatchHalf(out, half).getLimbAddress(index))
		}
		asm.KSHIFTRW(operand.U8(8), lanes, lanes)
	}
	endFunction()
}

func generateClassifyKernel() {
	beginFunction("classifyBatch", "func(a *uint64) (zeroLanes, oddLanes uint16)")
	f, a := newField(), loadPointer("a")
	zeroLanes, oddLanes := [2]reg.Register{asm.K(), asm.K()}, [2]reg.Register{asm.K(), asm.K()}
	for half := range 2 {
		e := f.canonicalizeElement(loadElement(getBatchHalf(a, half)))
		asm.VPTESTMQ_BCST(defineConstant(1), e[0].register, oddLanes[half])
		sum := e[0]
		for _, limb := range e[1:] {
			sum = addVectors(sum, limb)
		}
		asm.VPTESTNMQ(sum.register, sum.register, zeroLanes[half])
	}
	for index, halves := range [][2]reg.Register{zeroLanes, oddLanes} {
		result := asm.GP32()
		asm.KUNPCKBW(halves[0], halves[1], halves[0])
		asm.KMOVW(halves[0], result)
		asm.Store(result.As16(), asm.ReturnIndex(index))
	}
	endFunction()
}
