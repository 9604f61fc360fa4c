package main

import (
	"math"

	"github.com/mmcloughlin/avo/operand"
	"github.com/mmcloughlin/avo/reg"
)

const (
	halfLimbCount = 2 * limbCount
	lowHalfBits   = 26
	highHalfBits  = limbBits - lowHalfBits
)

// avx2Field splits each stored limb at bit 26, because VPMULUDQ reads 32 bits. The product of two
// high halves has twice the weight of the next low half.
type avx2Field struct {
	// derived holds the sums and multiples of factors, so that each is computed once.
	derived map[derivation]vector
}

// derivation is scale * source, or source + addend.
type derivation struct {
	source, addend reg.VecVirtual
	scale          uint64
}

func (avx2) newField() field { return avx2Field{map[derivation]vector{}} }

func multiplyHalves(a, b vector) vector {
	requireBound(a, math.MaxUint32)
	requireBound(b, math.MaxUint32)
	product := vector{asm.YMM(), multiplyBounds(a.bound, b.bound)}
	asm.VPMULUDQ(a.register, b.register, product.register)
	return product
}

func addTimes19(sum, addend vector) vector {
	if addend.bound <= math.MaxUint32 {
		return addVectors(sum, multiplyHalves(addend, makeConstant(19)))
	}
	return addVectors(addVectors(addVectors(sum, addend), addVectors(addend, addend)), shiftLeft(addend, 4))
}

// accumulateProduct returns sum + a*b. A sum without a register is zero.
func accumulateProduct(sum, a, b vector) vector {
	if sum.register == nil {
		return multiplyHalves(a, b)
	}
	return addVectors(sum, multiplyHalves(a, b))
}

func maskBits(v vector, count int) vector { return maskVector(v, makeConstant(1<<count-1)) }

func carryWideLimbs(e element) element { return carryLimbs(e, makeConstant(limbMask), addTimes19) }

func (f avx2Field) scaleLimb(limb vector, scale uint64) vector {
	if scale == 1 {
		return limb
	}
	key := derivation{source: limb.register, scale: scale}
	if _, found := f.derived[key]; !found && scale == 2 {
		f.derived[key] = addVectors(limb, limb)
	} else if !found {
		f.derived[key] = multiplyHalves(limb, makeConstant(scale))
	}
	return f.derived[key]
}

func (f avx2Field) addHalves(low, high vector) vector {
	key := derivation{source: low.register, addend: high.register}
	if _, found := f.derived[key]; !found {
		f.derived[key] = addVectors(low, high)
	}
	return f.derived[key]
}

// splitLimbs emits each half on its first use, which keeps the live ranges short.
func (avx2Field) splitLimbs(stored factor) factor {
	halves := make(element, halfLimbCount)
	return func(index int) vector {
		if low := index &^ 1; halves[index].register == nil {
			limb := stored(index / 2)
			halves[low], halves[low+1] = maskBits(limb, lowHalfBits), shiftRight(limb, lowHalfBits)
		}
		return halves[index]
	}
}

func (avx2Field) expandFactor(a factor) element { return mapLimbs(halfLimbCount, a) }

// convolveLimbs multiplies two elements of five limbs of weight 2^(51i). It keeps
// left and the result in registers, and reads each limb of right once.
func (f avx2Field) convolveLimbs(left, right factor) element {
	a, product := mapLimbs(limbCount, left), make(element, limbCount)
	for j := range limbCount {
		b := right(j)
		for i := range limbCount {
			if i+j == limbCount {
				b = f.scaleLimb(b, 19)
			}
			product[(i+j)%limbCount] = accumulateProduct(product[(i+j)%limbCount], a[i], b)
		}
	}
	return product
}

// multiplyFactors applies one level of Karatsuba's method to the low and the high halves.
func (f avx2Field) multiplyFactors(a, b factor) element {
	selectHalves := func(e factor, half int) factor { return func(index int) vector { return e(2*index + half) } }
	sumHalves := func(e factor) factor {
		return func(index int) vector { return f.addHalves(e(2*index), e(2*index+1)) }
	}
	low := f.convolveLimbs(selectHalves(a, 0), selectHalves(b, 0))
	high := f.convolveLimbs(selectHalves(a, 1), selectHalves(b, 1))
	mixed := f.convolveLimbs(sumHalves(a), sumHalves(b))
	return mapLimbs(halfLimbCount, func(index int) vector {
		column := index / 2
		if index%2 == 1 {
			return subtractSummands(mixed[column], addVectors(low[column], high[column]))
		}
		previous := high[(column+limbCount-1)%limbCount]
		if column == 0 {
			return addTimes19(low[column], addVectors(previous, previous))
		}
		return addVectors(low[column], addVectors(previous, previous))
	})
}

// subtractSummands requires that sum and summands are sums of limb products, and that sum has all
// the products of summands. Each bound is the same polynomial in the bounds of the limbs,
// so the difference is not negative and its bound is the difference of the bounds.
func subtractSummands(sum, summands vector) vector {
	requireBound(summands, sum.bound)
	difference := vector{asm.YMM(), sum.bound - summands.bound}
	asm.VPSUBQ(summands.register, sum.register, difference.register)
	return difference
}

func (f avx2Field) squareFactor(a factor) element {
	product := make(element, halfLimbCount)
	for i := range halfLimbCount {
		for j := i; j < halfLimbCount; j++ {
			scale, rightScale := uint64(1+min(j-i, 1))<<(i&j&1), uint64(1)
			if i+j >= halfLimbCount {
				scale, rightScale = 19*scale, 19<<(j&1)
			} else if scale == 4 {
				rightScale = 2
			}
			column := (i + j) % halfLimbCount
			product[column] = accumulateProduct(product[column], f.scaleLimb(a(i), scale/rightScale), f.scaleLimb(a(j), rightScale))
		}
	}
	return product
}

// carryHalves runs two interleaved carry chains.
func carryHalves(e element) element {
	e = append(element{}, e...)
	for _, index := range []int{0, 5, 1, 6, 2, 7, 3, 8, 4, 9, 5, 0} {
		bitCount := getLimbBits(index, halfLimbCount)
		carry := shiftRight(e[index], bitCount)
		if e[index] = maskBits(e[index], bitCount); index == halfLimbCount-1 {
			e[0] = addTimes19(e[0], carry)
		} else {
			e[index+1] = addVectors(e[index+1], carry)
		}
	}
	return e
}

func (avx2Field) carryToFactor(e element, _ storedElement) factor { return carryHalves(e).getLimb }

func (avx2Field) carryToStored(e element) element {
	return carryWideLimbs(mapLimbs(limbCount, func(index int) vector {
		limb := addVectors(e[2*index], shiftLeft(maskBits(e[2*index+1], highHalfBits), lowHalfBits))
		carry := shiftRight(e[(2*index+halfLimbCount-1)%halfLimbCount], highHalfBits)
		if index == 0 {
			return addTimes19(limb, carry)
		}
		return addVectors(limb, carry)
	}))
}

// generateAVX2SquareKernel keeps the halves in the frame between squarings. It alternates between
// the vectors, which hide each other's carry chains.
func generateAVX2SquareKernel() {
	const maxHalf = 1<<lowHalfBits + 1<<20
	beginFunction("squareBatch", "func(out, a *uint64, count, lanes int)")
	f, frame := target.newField(), allocateAligned(2*fieldBatchBytes)
	repeatForState := func(pointers []operand.Mem, emitBody func(state storedElement)) {
		state := operand.Mem{Base: asm.GP64()}
		asm.MOVQ(frame.Base, state.Base)
		repeatForVectors(loadParameter("lanes"), append(pointers, state), func() { emitBody(getBatchElement(state)) })
	}
	storeHalves := func(state storedElement, e element) {
		for _, half := range e {
			requireBound(half, maxHalf)
		}
		storeElement(state, e)
	}
	readHalves := func(state storedElement) element {
		return mapLimbs(halfLimbCount, func(index int) vector { return vector{declareReadOnly(state.getLimbAddress(index)), maxHalf} })
	}
	a := loadPointer("a")
	repeatForState([]operand.Mem{a}, func(state storedElement) {
		storeHalves(state, f.expandFactor(f.splitLimbs(getBatchElement(a).loadLimb)))
	})
	repeatBlock(loadParameter("count"), func() {
		repeatForState(nil, func(state storedElement) { storeHalves(state, carryHalves(f.squareFactor(readHalves(state).getLimb))) })
	})
	out := loadPointer("out")
	repeatForState([]operand.Mem{out}, func(state storedElement) {
		halves := readHalves(state)
		storeElement(getBatchElement(out), carryWideLimbs(mapLimbs(limbCount, func(index int) vector {
			return addVectors(halves[2*index], shiftLeft(halves[2*index+1], lowHalfBits))
		})))
	})
	endFunction()
}
