package main

import (
	"github.com/mmcloughlin/avo/operand"
)

// These sizes mirror the types fieldBatch and pointVector of package simd.
const (
	limbCount       = 5
	limbBits        = 51
	limbMask        = 1<<limbBits - 1
	laneCount       = 8
	batchWidth      = 16
	elementBytes    = limbCount * laneCount * 8
	fieldBatchBytes = limbCount * batchWidth * 8
)

// element holds one field element per lane, modulo p = 2^255 - 19.
type element [limbCount]vector

// factor emits the limb at index of an element that is small enough to be multiplied.
type factor func(index int) vector

func (e element) getLimb(index int) vector { return e[index] }

// field emits the multiplications of one target. Their results are not carried.
type field interface {
	// convertStored converts stored limbs to a factor.
	convertStored(stored factor) factor
	multiplyFactors(a, b factor) element
	squareFactor(a factor) element
	// carryToFactor may keep its result in scratch.
	carryToFactor(e element, scratch storedElement) factor
	// carryToStored returns limbs that may be stored.
	carryToStored(e element) element

	// The other methods define the memory formats of accumulateTerms. An operand is only multiplied, and a summand only added.
	storeOperand(destination storedElement, e element)
	convertOperand(stored factor) factor
	storeSummand(destination storedElement, e element)
	loadSummand(source storedElement) element
}

type fieldInstructions interface{ newField() field }

// storedElement is an element in memory whose five limbs are stride bytes apart.
type storedElement struct {
	base   operand.Mem
	stride int
}

// getElement returns the element at index of an array with laneCount lanes.
func getElement(base operand.Mem, index int) storedElement {
	return storedElement{base.Offset(index * elementBytes), 8 * laneCount}
}

// getBatchElement returns the lanes of a fieldBatch that start at base.
func getBatchElement(base operand.Mem) storedElement { return storedElement{base, 8 * batchWidth} }

func (s storedElement) getLimbAddress(index int) operand.Mem { return s.base.Offset(index * s.stride) }

func (s storedElement) loadLimb(index int) vector { return loadLimb(s.getLimbAddress(index)) }

func mapLimbs(compute func(index int) vector) (result element) {
	for index := range result {
		result[index] = compute(index)
	}
	return result
}

func loadElement(source storedElement) element { return mapLimbs(source.loadLimb) }

func storeElement(destination storedElement, e element) {
	for index, limb := range e {
		storeLimb(destination.getLimbAddress(index), limb)
	}
}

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
func carryLimbs(e element, mask vector, addTimes19 func(sum, addend vector) vector) element {
	e = mapLimbs(func(index int) vector { return materializeOffset(e[index]) })
	return mapLimbs(func(index int) vector {
		limb, carry := maskVector(e[index], mask), shiftRight(e[(index+limbCount-1)%limbCount], limbBits)
		if index > 0 {
			return addVectors(limb, carry)
		}
		return addTimes19(limb, carry)
	})
}

// generateBinaryKernel requires compute to return limbs that may be stored.
func generateBinaryKernel(name string, compute func(f field, a, b storedElement) element) {
	beginFunction(name, "func(out, a, b *uint64)")
	f, out, a, b := target.newField(), loadPointer("out"), loadPointer("a"), loadPointer("b")
	repeatForVectors(loadInteger(batchWidth), []operand.Mem{out, a, b}, func() {
		storeElement(getBatchElement(out), compute(f, getBatchElement(a), getBatchElement(b)))
	})
	endFunction()
}

func generateMultiplyKernel() {
	generateBinaryKernel("multiplyBatch", func(f field, a, b storedElement) element {
		return f.carryToStored(f.multiplyFactors(f.convertStored(a.loadLimb), f.convertStored(b.loadLimb)))
	})
}
